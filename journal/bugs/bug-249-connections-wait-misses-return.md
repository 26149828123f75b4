# Bug 249: `neap drain --connections` succeeded though a gateway's traffic had come back

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 227.

**How it showed.** The standby died while the command waited for connections. All traffic was back on the drained gateway, and the command exited with 0.

**Cause.** After that wait it looked only at relayed packets. Nor did it ever ask the senders if no traffic had been about to move at its start.

**Fix.** Each drain of a node with shared prefixes ends by asking the senders.

**Test.** `a_drain_that_has_waited_for_connections_fails_if_its_traffic_has_come_back_meanwhile`.

**Cost.** One more census.
