# Bug 1026: a flow stayed in a narrow hole beside two that it would pass

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**How it showed.** In seed 9803793 flows were dark for a minute, in all of 8 draws.

**Cause.** The vector adds up penalties, and so prefers one narrow hole to two wide ones. The ingress compared paths without them, and saw no gain in a detour. The loss at each hole also counted as an outage, which kept that tunnel shunned.

**Fix.** A path that drops a flow counts as failed for it, and that flow may leave in spite of the hold. What a hole drops earns no shunning. The seed now keeps Repair in 6 of 6 draws.

**A wrong guess.** We first blamed the vector's hold, and let it yield to any less bad path. That mended no draw, and the draws that flapped rose from 3 to 8.

**A regression.** The first version ended the whole route's hold at every probe. A tester, a Claude model, found on real daemons that a route behind a hole which no path avoids then changed five times in a minute. `a_hole_that_no_path_avoids_lifts_no_hold` covers that.

**Test.** `a_flow_leaves_a_narrow_hole_for_two_that_it_passes`, whose flow was dark to the end before.

**Cost.** A tunnel with a hole is shunned only for outages that suspend it.
