# Bug 227: a drain succeeded though a gateway's traffic had come back

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too. It is a hole in the fix of bug 42.

**How it showed.** The standby lost its LAN half a second into the drain. All traffic returned, and the command exited with 0.

**Cause.** The command counted only relayed packets, and a gateway's are delivered.

**Fix.** While it watches, it asks the senders again, and fails if they have no other node for a shared prefix.

**Test.** `an_exits_drain_fails_if_the_exit_still_has_its_traffic_at_the_end`. The tester's script failed before, and passes.

**Cost.** One more census for each look.
