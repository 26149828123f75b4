# Bugs 400 and 295: a cut passed for a burst

Found by a tester, a Claude model, in the first version of [the loss model](../loss-in-bursts.md). Both are regressions from 0.3.0. **Partly fixed.**

**How it showed.** After two brief outages, or beside two tunnels that lose in bursts, a cut took 2.6 s to repair.

**Cause.** Such a tunnel is suspended late, because a false suspension lifts holds. Traffic left it sooner only by a way of under twice the length.

**Fix.** After 0.6 s of silence a suspicion is grave, and the way round may be 20 ms longer still. The node repeats its plea, which tells the nodes behind it so without a new message. The move needs and starts the hold, so a false alarm still lifts none.
The first few outages of a lone tunnel also put off suspicion less than they did.

**Tests.** `two_brief_outages_do_not_put_off_the_repair_of_a_cut_soon_after` and `a_cut_is_soon_left_beside_two_tunnels_that_lose_in_bursts`. Both took 2.6 s, and now take under 1 s.

**Cost.** A burst of over 0.6 s can leave traffic on such a path for a minute.

**A regression.** At first any way would do. A tester, a Claude model, found on real daemons that an outage of 0.8 s then cost a minute on a path that was 16 times as slow and lost 10%. `an_outage_that_may_be_a_burst_sends_no_flow_a_far_worse_way` covers that.

**Left.** Routes on hold, detours, routes with only a far longer way round, and tunnels that have long bursts themselves still wait up to 2.6 s. For the first two there is no other choice but a flap. `a_route_on_hold_also_soon_leaves_a_cut_after_two_brief_outages` is expected to fail.

**Tried and dropped.** More patience for the error in the mean of a few bursts. In 200 draws of one tunnel, 2 had a false suspension after 30 s with it, and 2 without.
