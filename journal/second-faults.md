# A second fault, and many at once

Bug 303, and bugs 366 to 369, which turned up behind it.

## Why a second crash took a second

A node that had started asked for 1.5 s of grace, which stood for 4 s. Its neighbours then waited that long for it, though it was relaying. Grace at a start now ends when the gate opens.
What it was for is a fleet that starts on one busy machine. So in a settling window a host whose timers run over 10 ms late asks for the excess once for each 16 destinations. A prototype asked for a flat second from 2 ms, which would have brought the bug back on any virtual machine.
The two constants were chosen on paper.

The cost is false downs: 406 in 2,000 seeds of the search, for 320. We did not trace them. The search starts its overloads with the daemons, where the old grace covered them.

## The rest of the tail

| bug | cause | fix | gain |
|---|---|---|---|
| 366 | A hub's grace for its many links put off suspicion too. | A hello says whether its grace is only a precaution. That still puts off the suspension, and the pings of idle links. | 400 flows over a hub of 300: p50 0.88 s to 0.11, p99 0.88 to 0.41 |
| 367 | The way round often leads to the dead node too, by an idle link. Pings there count only once a hello is 250 ms late. | The node that goes round says whom it misses, in an ordinary request. | `crash-twice`, worst of 40 draws: 0.27 s to 0.18 |
| 368 | A node that was asked for a way round turned to a neighbour that led back to the asker, and spent its hold. The asker also lowered its own label meanwhile, which voided the answer. | Prefer a label under the asker's. Serve no request while looking for a way. | 0.29 s to 0.17 in its test |
| 369 | When many tunnels are cut, the way round is often an idle one that was cut too, and finding that out takes its round trip. | Prefer a link that has just been heard. | 0.35 s to under 0.2 in its test |

These are the flows that were dark for over 0.25 s and over 0.3 s, in six cuts and three series of crashes from `shared-fate`, seeds 1 to 6. Each row adds to the last one in bold.

| | over 0.25 s | over 0.3 s |
|---|---|---|
| **grace mended** | 1,838 | 389 |
| **a label under the asker's, or under that of a next hop that has retracted** | 1,249 | 332 |
| **requests for a repair and their answers wait 1 ms, and not up to 16** | 1,128 | 327 |
| a link that has just been heard, if at most an eighth longer | 1,174 | 229 |
| any such link, but only if a second link has failed | 1,041 | 254 |
| any such link, always | 909 | 150 |
| **either of the first two** | 1,122 | 173 |
| **no request is served meanwhile** | 847 | 158 |

Always taking a link that is heard was best here. But after a false alarm traffic stays for a minute where it went, up to twice as far, so that needs a second failure.

**Tried and dropped.** Refusing every neighbour above the asker's label raised the mean p99 from 0.31 to 0.33 s. Waiting 15 ms for a site-mate to become feasible gained nothing. Avoiding only links that had missed a beat gained nothing either:
the dead ways round were idle, and had no beats to miss. We had guessed that the tail was requests across oceans. A print of each case showed that nearly none was.

**What is left.** Where every way round is idle, a third of them are dead, and the second move waits for a round trip. Only beats on idle tunnels would shorten that. Thin flows over a hub take 0.4 s, as their links have no beats.

## On seeds that were not tuned on

| outage p99, s | 0.3.0 | now |
|---|---|---|
| `shared-fate`, seeds 11 to 15 | 1.0, on seed 1 | 0.279, 0.265, 0.227, **0.309**, 0.283 |
| `crash-twice` on real daemons, at a scale of 0.2 on a busy machine | 1.045, 1.045 | 0.158, 0.209, 0.155 |

The aim was 0.3 s. Seed 14 misses it through its cut, whose own p99 is 0.49 s. With the grace mended and nothing else, real daemons had 0.316 and 0.278 s.

In 2,000 seeds of the search from 9,000,000, 59 failed, against 78 under 0.3.0, and Repair in none, against one. That build also has the changes to loss and load, and so few failures of Repair show nothing about their rate.
Eight draws of `small-faults` had a p99 of 0.48 to 0.53 s, against 0.53 to 0.69. `tidewell-faults` was not run.

## A gate that means something

The tests of rates drew a fixed number of runs. With none allowed in 20, a scenario that fails once in 400 broke one change in twenty, and a doubling of the search's flaps passed 86% of the time.
They are now Wald's sequential test, in `sim/tests/sim/rates.rs`, whose own test measures both errors. It finds a rise of the flaps by 2.4 times in nine tries of ten. A first version found a doubling as often, but trebled the time of the whole test program. Twenty clean draws still pass at once, and one failure asks for more.
Two scenarios that allowed no failure do fail under 0.3.0: `crowd-in-a-triangle` in 7 of 200 draws, and `full-queue-among-five` in 1 of 150. So do the four seeds that had to keep Locality, in 1 to 10 draws of 60.
`ring-turns-behind-a-queue` failed in none of 150 draws, but its longest wait is still 9.5 s.
