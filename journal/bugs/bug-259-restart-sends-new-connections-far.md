# Bug 259: a sender's restart sent new anycast flows to a far node

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. Our own fixes caused it, as 0d14617 passes.

**How it showed.** After a restart, 2 to 6 new UDP flows went to a node that was 2.5 times as far, and stayed there for life.

**Cause.** That node answered first, as its tunnel needed no handshake. Since the fix of bug 56 a flow that is not listed is new, and takes the best node that is known so far.

**Fix** (`directory.rs`). An anycast address waits until the node that had its new connections is heard, for a second at most. The choice is then made afresh, so a drain in between counts.

**Test.** `a_new_daemon_waits_a_second_for_the_node_that_new_connections_went_to`, which failed before. The tester's script passed twice.

**Cost.** If that node dies or restarts during the sender's restart, new flows wait a second. At first all packets for the address did.
A new tester, a Claude model, showed that on a running flow to a healthy node: it waited 1.04 to 1.09 s, and lost nothing. So the address is now only marked as undecided, and the packets of a known connection pass if its node keeps it. `a_new_daemon_holds_no_running_connection_to_a_node_that_it_has_heard_of` failed before.
