# Short calls kept overflowing a tunnel beside an idle path

**Found by** a tester of this round, a Claude model, on real daemons.

**How it showed.** A node sent a steady 5.6 Mbit/s as 20 short calls at a time, each from a new port, with a direct tunnel of 4 Mbit/s and a wide way round.
It lost 4 to 7% without end, and the route changed up to 29 times a minute.

**Cause.** All new flows took one path, which was chosen from loads that were half a second old, and from rates that are far off for flows of a few packets.
Calls were over by then, so the whole load swung between the paths. Each swing overflowed the tunnel, and passed for growth that lifted the hold.

**Fix.** The core gives each path a quota, from the room on its tunnels and the route's own total, which is metered well. The forwarding plane keeps a moving average of what
the route sends there, over 80 ms, and starts new flows on the next best path while that is over the quota. Running flows are not touched.

Splitting new flows by their hash was rejected on paper: with 20 flows, chance alone overflows the tunnel. An imaginary queue was tried in place of the average.
With a long limit it kept flows away for a second after an excess, and with a short one it missed bursts.

**Tests.** `short_calls_fill_a_path_to_its_quota_and_each_keeps_to_one_path` for the forwarding plane, and `a_route_with_a_detour_has_a_quota_on_its_narrow_path` for the core.

**Cost.** One shared counter is updated for each packet on a path that has a quota, which only routes with detours have. This was not timed. The simulator does not apply quotas.

**After the fix**, one run each of the tester's case with calls of 1, 5 and 30 packets lost 0.0%, with one change in the minute. Calls of 5 s that all start within 0.7 s lost 0.0% too,
but still overshoot the quota for a moment, and their route changed four times.

**What the fix broke.** Its averages took 32 kB in every flow table, and `a_table_with_few_flows_is_small` failed on 32 cores, though not on 11. They are now made when the first quota is used.
