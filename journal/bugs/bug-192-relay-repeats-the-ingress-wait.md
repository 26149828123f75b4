# 192. A relay added 50 ms to packets that had waited at their ingress

Fixed. A regression from the fix of bug 50. Found by the Claude model that was fixing restarts, while it looked for why `a_restart_holds_no_packet_for_over_300_ms_beyond_a_round_trip` had once failed.

**How it showed.** In some restarts, a stream from two hops away waited 45 to 50 ms longer than the others. At a round trip of 200 ms that would use up all of the test's margin.

**Cause.** Packets wait at the last relay until their ingress has lost its route, and then at the ingress. If those came while the relay's line was still leaving, it took the silence between the two lots for a gap in the traffic, and kept 50 ms of it.

**Fix.** The gap that spans the moment when a line begins to move is cut to the longest between the packets that it had then.

**What it does not explain.** The failure was a wait of 628 ms on loaded cores. With eight copies of the test and a build on four cores, nearly every run failed, most with all streams late, and five of 24 with a run of lost packets, which was not traced.

**Cost.** None that was seen.

**Test.** `a_relay_adds_no_gap_for_the_time_in_which_packets_waited_at_their_ingress`, which failed before.
