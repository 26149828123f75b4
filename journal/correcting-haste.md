# Correcting a hasty placement

**Problem.** On `tidewell-faults` the p99 excess from 30 s on was a tenth worse than under 0.3.0, and three routes flapped. Smaller networks showed the same: since lost traffic
stopped waiting for surveys and measurements, a start loses a quarter less, but flows land on worse paths. Each route then had one shortcut to put that right, since a shortcut started a hold even in a settling window.

All figures are from the simulator, with one run of each seed. The table has the means of seeds 1 and 3 to 6 of `generate provider --nodes 200 --sites 25 --tunnels 1200 --flows 8000 --load 2.5 --duration 50`, on which we tuned.

| change, each by itself | p99, ms | mean, µs | lost, Gbit |
|---|---|---|---|
| 0.3.0 | 2.15 | 113 | 4.3 |
| none | 2.24 | 123 | 3.2 |
| outbid at 1.15 times the clearing harm, not 1.5 | 2.22 | 121 | 3.2 |
| a third of the floor under that harm | 2.24 | 118 | 3.2 |
| a quarter of the clearing harm after an overflow | 2.24 | 122 | 3.2 |
| a clearing harm that fades in 30 s | 2.24 | 122 | 3.2 |
| look for shortcuts every 1.5 s in a window | 2.25 | 124 | 3.2 |
| a free route's shortcut in its window starts no hold | 2.18 | 119 | 3.2 |
| **the last two together** | **2.14** | 117 | 3.2 |

`tidewell-faults` then went from 2.94 ms to 2.81, where 0.3.0 has 2.67, and its last minute from 3.10 to 3.04, where 0.3.0 has 3.34. It had no flap. Of 3,000 seeds of the search 98 failed, and 101 before.

## The flaps

That run's lack of flaps is probably chance, since their cause is still there. We had blamed the return of flows to mended tunnels, and tracking mends by tunnel rather than by node left four flaps.

A trace showed the vector instead. A neighbour whose window is open also makes the small gains that had waited for its hold, and its update invites others as if the mend had caused them. Those gains were 0.3 to 1.3%, in four of a million changes.
Refusing invitations for under 2% left one flap, of another kind, but the last minute's p99 rose to 3.38 ms. We did not keep it.
