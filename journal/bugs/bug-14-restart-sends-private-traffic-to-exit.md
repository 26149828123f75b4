# After a restart, private traffic went to the exit

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** A laptop with a near exit and a far office sent about 60 datagrams for the office to the exit after each kill, and they left there in the clear.

**Cause.** The new daemon adopted the kernel's routes, but its table of prefixes began empty. So the first wider prefix that it heard of got the packets.

**Fix.** The directory starts from the kernel's routes and the state file: each prefix, its node, its role, and whether it was reachable. Such a node counts as unreachable until its record is heard, so nothing is sent on the old word. For 4 s a prefix that was reachable falls to no other, and its packets wait. After that it is lost like any other, and never falls to an exit.

The first version took the saved lists of all nodes as guards, also for prefixes that this node shares with them. A tester of the fix, a Claude model, showed that this put a guard on an exit's own default route at each start. Those are now left out.

**Test.** `a_new_daemon_gives_a_wider_prefix_nothing_of_a_node_that_it_has_yet_to_hear_of` and `a_start_puts_no_guard_on_what_the_node_announces_as_another_does`.

**Cost.** A prefix whose node died while the daemon was down reaches a wider prefix up to 4 s later. The state file has new keys.
