# Severe breaches, and tests that do not rest on a seed

## The problem

The judge asked how often a route changes without an excuse, and never how often one flow moves. Flows could leave a tunnel and return again and again with no
event, in a run that kept bounded flapping. And most failed seeds differed from the judge only at a threshold, which hid the few that matter.
So the report gained the five counts of [`severe`](../docs/lab/report.md#severe-breaches).

## Choices

- **Stalls are kept apart from the events.** In the same list they would have excused plain flaps too, and loosened that count.
- **A real host's stall is read from the wire,** as a probe that stayed in the node for over 0.2 s. The daemon's own word would let it excuse itself.
- **A swing on the wire must be certain.** The time of a move lies between two packets. With the times of the first packets on each path, a return after just
  60 s could read as one after 59.9 s.
- **Steps within a second merge for swings, but not for flaps.** Two changes of a route in 19 ms are a severe flap.
- At first a flow that swung back *into* a lossy tunnel was excused, as if it had fled it. A unit test found that.

## What 723cb1e's core scores

`neap-lab search --seeds 1000000..1006000`: 239 of 6,000 seeds fail. They break repair in 4, bounded flapping in 80, locality in 11 and no herding in 160.
None has a loop or an unsafe restart.

| | swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|
| seeds with any | 44 | 37 | 3 | 0 | 60 |
| in all | 175 | 577 | 40 | 0 | 1,089 |

In 9 of the 37 seeds with a severe flap the plain count is 0, since it has more excuses. The small scenarios, each with its own seed:

| scenario | swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|
| `flap-own-overload-taken-for-failure` | 24 | 3 | 0 | 0 | 0 |
| `locality-bulk-in-its-own-queue` | 0 | 0 | 0 | 0 | 0 |
| `locality-hold-spent-on-second-best` | 0 | 0 | 0 | 0 | 0 |
| `loop-load-raises-loss-penalty-judge-passes-it` | 13 | 7 | 0 | 0 | 2 |
| `loop-three-nodes-steady-load-no-events` | 7 | 8 | 0 | 0 | 0 |
| `repair-49-percent-loss-ranked-below-a-hole` | 0 | 0 | 1 | 0 | 0 |
| `repair-narrow-tunnel-never-syncs` | 0 | 3345 | 3 | 0 | 0 |
| `repair-thin-flow-heavy-loss-found-late` | 0 | 0 | 1 | 0 | 0 |
| `stuck-capacity-underestimated-for-good` | 0 | 0 | 0 | 0 | 13 |
| `stuck-half-a-move-spends-the-hold` | 0 | 0 | 0 | 0 | 22 |
| `stuck-hole-taken-for-policer-paces-idle-tunnel` | 0 | 0 | 0 | 1 | 1 |
| `stuck-shortcut-into-cross-traffic` | 0 | 7 | 0 | 0 | 22 |

## The tests

Seeds 0 to 99 had to pass, but for two that were excused, and six more were kept for the faults that they had once shown. Saved as scenarios and run with 200 draws of
jitter, loss and timers, two of the six turned out to pass by luck: they broke no herding in 76 and 145 draws. A third had swings in 123, and with its own seed.

Now each test runs many seeds or draws. A kind of failure without a measured rate fails it at once. One with a rate fails it beyond the 99.9% quantile of the binomial
distribution. On 1,000 seeds that allows 45 with a stuck flow where 27 are expected, so it catches a doubling, but not a rise by a quarter. That takes the full search.
