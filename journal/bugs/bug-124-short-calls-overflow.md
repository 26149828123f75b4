# Short calls kept overflowing a tunnel beside an idle path

**Found by** a tester, a Claude model, on real daemons.

**How it showed.** A node sent a steady 5.6 Mbit/s as 20 short calls at a time, each from a new port, with a direct tunnel of 4 Mbit/s and a wide way round.
It lost 4 to 7% without end, and the route changed up to 29 times a minute.

**Cause.** All new flows took one path, which was chosen from loads that were half a second old, and from rates that are far off for flows of a few packets.
Calls were over by then, so the whole load swung between the paths. Each swing overflowed the tunnel, and passed for growth that lifted the hold.

**First fix.** The core gives each path a quota, from the room on its tunnels and the route's own total, which is metered well. The forwarding plane keeps a moving average of what
the route sends there, over 80 ms, and starts new flows on the next best path while that is over the quota. Running flows are not touched.

Splitting new flows by their hash was rejected on paper: with 20 flows, chance alone overflows the tunnel. An imaginary queue was tried in place of the average.
With a long limit it kept flows away for a second after an excess, and with a short one it missed bursts.

**Second fix.** Calls of seconds that started together still overflowed the tunnel. There were six wrong beliefs.

| belief | now |
|---|---|
| A new flow takes no room until its packets show. | It counts for its expected rate at once. Only starts beyond the usual number count, or steady short calls would be counted twice. |
| A tunnel that is under half full needs no quota. That is how it looks between two bursts. | The quota stays, and a survey renews it. |
| A tunnel with any bulk needs no quota. | It does unless bulk takes a fifth of it. |
| A flow may start wherever the load is under 80%. | The load with the flow must be. |
| The next path after a quota has room, and an idle detour is endless. | A path that the flow would overflow is left out, and a narrow detour is surveyed. |
| More of a route's load on one tunnel is growth. | If the flows turn over within 10 s, only growth of the route's total is. |

The fifth showed only once the simulator applied quotas, which at first raised its stuck flows from 70 to 76 of 2,500 seeds.

On real daemons, in 55 s of steady load, one run each before and one to five after:

| calls | lost and changes, before | after |
|---|---|---|
| 20 of 5 s, within 0.7 s | 0%, 2 | 0%, 1 |
| 20 of 5 s, within 0.2 s, with a pause of 3 s | 6.8%, 5 | 0%, 1 |
| 10 of 2.5 s | 3.4%, 8 | 0%, 1 |
| 8 of 2 s, with a pause of 2 s | 4.2%, 4 | 0%, 0 |
| 5 of 1.25 s, each 28% of the tunnel | 8.0%, 8 | 0%, 1, in five runs. Up to 2.8% while bulk ended a quota: the queue took some of these calls for QUIC |

The one change is the review that the hold allows each minute.

**Tests.** `short_calls_fill_a_path_to_its_quota_and_each_keeps_to_one_path` and `calls_that_start_together_stop_at_the_quota` for the forwarding plane.
`a_route_with_a_detour_has_a_quota_on_its_narrow_path`, `a_little_bulk_does_not_end_a_quota` and `a_new_flow_does_not_start_on_an_idle_detour_that_is_too_narrow_for_it` for the core.
The second, fourth and sixth beliefs have no test of their own, and were seen only on real daemons.

**Cost.** One shared counter is updated for each packet on a path that has a quota, and two more for each new flow. This was not timed. The counters take 96 kB once a quota is used:
made at the start, they failed `a_table_with_few_flows_is_small` on 32 cores. Calls that replace others at one instant fill the direct tunnel to about half, as the old ones still show in its average.
