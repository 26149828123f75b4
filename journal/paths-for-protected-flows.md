# Paths for protected flows

A copy helps only if its path does not fail with the original's, and it must cost other flows nothing. The hold, the grants and the map were made for one path a flow.

Figures are from the simulator unless they say otherwise, with every tenth flow protected. `bursts` has 90 nodes, whose long tunnels each lose 0.3 to 3% in bursts. `shared` halves that, and puts each long tunnel in one of five groups that lose 0.5% together. Three figures are three networks.

## The design

| question | chosen | rejected on paper, and why |
|---|---|---|
| Who places the originals? | They stay ordinary flows, so shedding, drains and dark paths work for them. Their path is pinned as a detour. | A pair outside the route would need all that again. Unpinned, any relay can lead the vector onto the second path. |
| How do copies get room? | Owners take their rate out of the load, grant them up to 80%, and evict them at 92%. | As load of low priority they would cost other flows their grants, and leave only after an auction. |
| How is the fastest path found, when costs include loss? | Lists carry each tunnel's price of loss, its uplink and whether its far end is old, once any node asks. | Always sending that taxes networks without protection. Traces measure only paths that are known already. |
| Which tunnels lose together? | The egress's four counts, and a betting test. | Burst times of each tunnel need common clocks and flooding, and idle tunnels have none. A test on packets is fooled by one long coincidence. |

Only the chosen column was built. Four scenarios without protection (`small-faults`, `herd-small`, `replicas`, `shared-uplink`) gave the same report, byte for byte, before and after "Find two paths that lie apart for protected flows".

## Results

| protected flows | raw loss, % | p99 excess, ms | overhead |
|---|---|---|---|
| `bursts`, all flows with none protected | 0.97, 1.06, 1.32 | 4.2, 7.4, 6.8 | |
| `bursts` | 0.024, 0.020, 0.032 | 0.2, 4.3, 1.4 | 1.00 |
| `shared` | 0.056, 0.142, 0.046 | 0.2, 3.0, 0.6 | 1.00 |

The other flows' p99 on `bursts` was 4.1, 7.4 and 6.7 ms, and no route flapped. `shared` had 30, 0 and 0 flaps, and 32, 0 and 6 without protection. It had 1, 0 and 2 swings, and none without. Control traffic grew by 6 to 32% on these, and by a tenth on 1,000 nodes.

Each part's gain by itself, on an earlier build:

| | with | without |
|---|---|---|
| learning: raw loss on `shared`, % | 0.051, 0.142, 0.048 | 0.097, 0.234, 0.092 |
| learning, on the first `bursts` | 0.017 | the same, in every figure compared |
| prices of loss in the map: raw loss on `bursts`, % | 0.017, 0.027, 0.035 | 0.017, 0.031, 0.043 |
| the same: p99 excess, ms | 1.1, 2.1, 1.2 | 0.4, 2.5, 2.4 |

So the prices gain little on `bursts`, where every way is lossy. They matter where two clean paths lie beside a faster lossy one.

| at peak | others' p99, ms | all flows' with none protected | others' raw loss, % | with none | protected flows' outage: median, longest, s |
|---|---|---|---|---|---|
| `tidewell-sessions`, first build | 2.97 | 2.77 | 0.0006 | 0.0013 | |
| `tidewell-faults`, first build | 2.76 | 2.75 | 0.029 | 0.033 | 0, 0.32 |
| `small-faults` | 1.7 | 1.9 | 0.091 | 0.103 | 0, 0.52 |
| `small-churn`, overloaded | 176 | 180 | 5.6 | 5.4 | 0, 2.97 |
| 1,000 nodes with leaves, first build | 3.8 | 3.8 | 0.121 | 0.126 | 0, 0.31 |

Each ran once. **At peak, protected flows are slower than others:** a p99 of 3.4 ms on `tidewell-sessions`, 5.5 on `tidewell-faults` and 4.8 on `small-faults`. That raises the p99 of all flows on `tidewell-faults` to 3.16 ms. A likely cause, not checked, is that they bid nothing for a shortcut.

**Some protected flows still have gaps.** Where these were traced, both paths had mostly crossed what died: a relay or a site whose way round counted as too long.

No run had a duplicate or a revisit. The simulator puts tracers through the real window but has no sessions, so that says little about restarts. Of 1,000 seeds of the `protected` family, 30 break a verdict. On an earlier build 31 did, and 27 without protection.

A node chooses at most 50 pairs a second, each with at most five searches. On 1,000 nodes, the tunnels laid out for searching in the busiest second after a site's death grew by 5 to 6%. 5,000 nodes were not run.

## The simulator beside real daemons

One flow of 500 packets a second for 100 s, on a crowded machine. The bursts differ between the two, and about a hundred are counted.

| raw loss, % | simulated | real |
|---|---|---|
| one path, 5% at random | 0.25 | 0.24 |
| one path, 3% in bursts of 20 ms | 0.87 | 0.90 |
| two paths, each 5% in bursts | 0.16 | 0.23 |
| two paths that share 2% | 1.95 | 0.91, 1.65 |
| the same, with a clean third path | 1.27 | 0 |
| a death, a pause and a cut | 0 | 0, 0 |

In the fifth row the simulated copies reached the third path only late. The run with 0.91% sent copies for only 83% of its packets, which was not explained. A first round with six labs on two cores was overloaded, and lost up to 1.3% in the third row. Two runs flapped during one stall of the machine.

## Wrong guesses

- **A margin of 0.5 ms and 3% for every choice** pinned flows to the first second's paths: a p99 of 2.5 ms on `small-quiet`, against 0.4 with a small margin where the change is made anyway.
- **Evicting by the smoothed load** counted new copies twice, and threw out those that had just been granted room.
- **Evicting at once at a new policer.** A burst passed for one at 1.6 Mbit/s, and only traffic refutes a limit, so a sole path had no copies for ten minutes. Copies now stay for some seconds, behind the pace. A false limit that outlasts those still keeps them out.
- **Repair on a sole path that simply follows the originals.** After a tunnel's second return, both shared a path for a whole hold in 3 of 10 timings. A tester found it. The sole path is now the second path too, and stays so when the originals leave.
- **Waiting for the originals' negotiation to end** let each new next hop take the route's one change. The two now change at one instant.
- **Trusting the windows that far tunnels report** made 3, 1 and 0 flaps on `bursts`. Without them there are none, and the first network's raw loss rose from 0.017 to 0.024%.
- **10 ms for a shared site** left most pairs in the largest one. With 40 ms, among other changes, the longest outage on 300 nodes went from 0.36 to 0.30 s, so some still share it.

## Shortcuts at peak

Protected flows took no ordinary shortcut, since that shuns loss. The table has their p99 excess in ms, with a tenth protected, in one run each of five generated networks at a load of 2.2 to 2.5 and of `bursts`.

| | five networks | `bursts` |
|---|---|---|
| before | 2.2, 4.4, 1.2, 2.4, 1.8 | 0.2 |
| the pair's claim bids as a shortcut does | 2.0, 4.2, 1.2, 2.2, 1.8 | 0.2 |
| ordinary shortcuts from any path | 1.9, 2.4, 1.1, 1.7, 1.3 | 1.2 |
| **those only from a path with no price for loss** | 1.9, 2.3, 1.1, 1.2, 1.3 | 0.2 |
| **that, and both paths may change at once** | 1.3, 2.4, 1.1, 1.2, 1.3 | 0.2 |

With the fourth row, `tidewell-faults` went from 5.5 ms to 2.2, against the other flows' 2.8. It also had two flaps on the wire, where it had none. They were not traced, and [shortcuts without a hold](correcting-haste.md) came in between too. The last row had 2.1 ms, and one flap.
The search fails 30 of 1,000 protected seeds before and after.

One of the two paths used to have to stay in use. A mended path that shared a relay with each then took two changes, and the hold could forbid the second. That may be bug 688.

## Left

- A flow that begins on a route on hold has only its own path for up to a minute. [A standby path](gaps-of-protected-flows.md) has since mended most of that.
- All of a route's protected flows need room together, and share one second path.
- Two paths that share one bursty tunnel send both packets into it at once, without the sole path's delay.
