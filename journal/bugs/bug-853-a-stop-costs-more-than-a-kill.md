# Bug 853: an orderly stop left detours on the relay

Found by the independent check of the promises at the brief's size, made by a model that had not written the code, in the simulator.

**How it showed.** On `tidewell-faults`, the stop of a busy relay gave an outage of 2.5 s, where a kill gives 0.3.

**Cause.** The flows were not dark for that long: the judge counts from the signal. In the trace of seed 82, eight flows were still on detours through the relay when it closed its links after 2.5 s, and were then dark for up to 60 ms.

A relay reports its drain once. The ingress leaves the detour only if the vector avoids the relay, and the report came while the vector still crossed it too. The next probe was up to 3 s later.

**Fix.** The route keeps such a report for its settling window, and looks every 0.2 s whether the vector has left. Leaving at once would be wrong where no way round exists.
Reading showed one more way to waste the report: it can come between a grant and the move. Such a move is now given up (`no_flow_moves_onto_a_tunnel_that_has_failed_since_its_grant`).

**Test.** `an_orderly_stop_darkens_no_flow_whose_detour_shares_the_relay_with_the_vector` gave 2.51 s before. With only the stop kept, seeds 81 to 83 now darken none of the 814, 1,915 and 787 flows that crossed the relay.

**The rest of it (bug 1170).** On one of two fresh networks of `tidewell-faults`, one flow of 1,281 still stayed until the relay closed. Any later probe
cleared the kept report, but "later" was measured against the earliest time at which the report could have been made, a second before it came.
A refresh that had passed the relay just before its drain, and had waited for a hello on the way home, so undid the news that had overtaken it.
Only a probe that was sent after the report had come clears it now. The test missed this with its 12 phases, as one in a hundred shows it. It has 300 now.
