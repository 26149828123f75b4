# Bug 1004: a dark gateway was kept while another priority arrived

**Found by** the independent check of the core, a Claude model, on real daemons. It is what the fix of [bug 906](bug-906-dark-path-keeps-its-gateway.md) had left.

**How it showed.** The only path to the nearer gateway dropped all of normal priority, and passed two packets a second of high priority. The former stayed lost for good, beside a sound gateway.

**Cause.** Only a verdict on all flows counted against a gateway.

**Fix.** A verdict on any whole priority does, if over half of all packets to that node are lost.

**What failed.** We first left that condition out. A new tester of the core, a Claude model, showed on real daemons that one thin dark flow then reset all sound connections through the gateway.

**Tests.** `a_sender_leaves_a_gateway_whose_only_path_drops_one_priority` failed before, and `a_gateway_is_kept_while_most_of_the_traffic_arrives` with the first fix.

## A dark minority

A third tester, a Claude model, showed that a dark priority which is the smaller part of the traffic still kept its gateway. So did a single dark flow.

**Options.** Sending the whole priority to another gateway is simplest. But one dark flow may be all that its priority sends just then, and an idle connection of that priority would be reset at a gateway that translates addresses. We dropped that on paper.

**Fix.** A shared prefix gets a *standby* while its node has such a verdict. The ingress sends it the flows that were seen to fall silent, and the new flows of a dark priority. The table of flows and the filter of past flows say where a TCP connection runs, so neither the verdict's start nor its end moves a sound one.

**What failed.** The evidence against a path outlasts its traffic. After a verdict on the whole gateway had moved everything, no packets were "mostly lost" any more, so a second verdict followed, on a minority. It hid the next try of the gateway, and two tests failed. No such verdict is now taken beside one on the whole.

**Cost.** Each packet to a prefix with a standby is hashed a second time, with a few more look-ups, for up to a day after the verdict. That was not measured. New flows of the priority take the longer way for 2 minutes, even if the path mends sooner. A flow other than TCP that has been idle for 10 s counts as new.

**What is left.** Dark answers were [bug 1103](bug-1103-dark-answers-keep-their-gateway.md). A running flow that is only partly lost stays. A restart of the ingress forgets the standby, and may so reset the connections that began there. So may an idle spell of a connection there, once the filter of past flows is crowded.

**Tests.** `flows_leave_a_gateway_that_drops_their_priority_however_much_else_arrives` was expected to fail, and asked that the whole prefix move. It now asks that every packet of the dark flows arrives at the other gateway, and that a sound flow to the same host stays and loses nothing. See also `a_single_flow_leaves_a_gateway_that_it_cannot_reach`, and `no_connection_changes_its_gateway_as_a_verdict_on_its_priority_comes_and_goes` with its neighbours.
