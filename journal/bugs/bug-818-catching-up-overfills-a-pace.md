# Bugs 455 and 818: a restart beside a nearly full tunnel lost a few packets

**Found by** a Claude model that ran [the whole nodes on other seeds](../whole-nodes-on-other-seeds.md).

**Cause.** What had waited left 5% faster than it came, into a tunnel with 2 to 4% to spare. The tunnel got a pace, and the node's own queue dropped the rest.

**Fix.** A line with a twentieth of the pace or more stops while that queue has stood for 20 ms without bulk. It gives that up after a second in all, or once it is 250 ms further behind, so that a true overload shows.

**What failed.** With only 250 ms in all, a tunnel that was 98% full still lost packets on 14 of 16 seeds.

**Tests.** `catching_up_drops_nothing_on_a_neighbours_tunnel_that_is_nearly_full` was expected to fail. `restarts_lose_nothing_beside_tunnels_that_are_overloaded_nearly_full_drained_slow_and_narrow` failed on seed 8, and now passes on 160.

**Cost.** Up to 250 ms more delay for such a flow. Only the route's first tunnel is watched, and not a detour's or a later one.

**A regression.** A tester of the fix, a Claude model, found a `high` flow yielding to a queue of `low` traffic, for 0.3 s more delay. A line now yields only to a queue with one priority, and not once that has stood for 80 ms. `a_high_flow_that_catches_up_does_not_wait_for_a_flood_of_low_priority` failed before. The script then passed once, and failed narrowly once on crowded cores: after the sender's own restart the flow was still up to 0.2 s late.

**A thin flow of another priority.** The tester of the core, a Claude model, found that one such flow turned the yielding off, and the heavy one lost 40 to 60 packets. A line that takes half the pace now yields whatever else is queued. `a_thin_flow_of_another_priority_does_not_make_catching_up_overfill_a_tunnel` was written with the fix.
