# Bug 1004: a dark gateway was kept while another priority arrived

**Found by** the independent check of the core, a Claude model, on real daemons. It is what the fix of [bug 906](bug-906-dark-path-keeps-its-gateway.md) had left.

**How it showed.** The only path to the nearer gateway dropped all of normal priority, and passed two packets a second of high priority. The former stayed lost for good, beside a sound gateway.

**Cause.** Only a verdict on all flows counted against a gateway.

**Fix.** A verdict on any whole priority does, if over half of all packets to that node are lost.

**What failed.** We first left that condition out. A new tester of the core, a Claude model, showed on real daemons that one thin dark flow then reset all sound connections through the gateway.

**Cost, and what is left.** A dark priority that is the smaller part of the traffic keeps its gateway, as a third tester then showed. Sending only that priority, or only new connections, to the other gateway was not tried. `flows_leave_a_gateway_that_drops_their_priority_however_much_else_arrives` is expected to fail.

**Tests.** `a_sender_leaves_a_gateway_whose_only_path_drops_one_priority` failed before, and `a_gateway_is_kept_while_most_of_the_traffic_arrives` with the first fix.
