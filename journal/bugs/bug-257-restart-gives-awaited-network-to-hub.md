# Bug 257: a sender that restarted while a gateway did gave that gateway's traffic to the hub

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** A gateway was down for 2.5 s, and a sender was restarted meanwhile. All its packets for the gateway's network, 161 to 180, went to the host of a hub with a wider prefix.

**Cause.** The state file called every node without a route unreachable, also one whose restart was being awaited. The next daemon waits only for those that were reachable.

**Fix** (`node/memory.rs`). A node that is awaited is stored as reachable.

**Test.** `a_new_daemon_gives_a_wider_prefix_nothing_of_a_node_whose_restart_the_last_one_awaited`, which failed before. The tester's script passes, with and without its control.

**Cost.** If a node stops for good and a sender gets SIGTERM within 4 s, that sender's next daemon waits 4 s for it once more.
