# Bug 75: routes flap and flows swing back with no event

**Found** by the seeded search, the runs of real daemons and the check of the routing core, at 0d14617 or before, by Claude models. It is partly fixed.

**Method.** Of the first 600 seeds with hosts, 43 had a swing or a severe flap. A throwaway build wrote into the trace which excuse each change had used, and could switch each cure off.
Nearly all had a window that no event had opened: the link had inferred a failure or a policer.

## Causes and fixes

The last column counts the runs with a severe flap among three draws of those 43 seeds, with only that cure switched off. With none it was 87, and with all 27.

| the wrong belief | the fix | without it |
|---|---|---|
| A few bursts in a row are a new failure. The link's past was its last 400 packets, which on a busy link is a fifth of a second. | A minute's bursts are remembered. Loss like theirs opens no window. | 48 |
| A lossy link has begun to lose over half. One burst had taken dozens of packets of padding, which leave 6 ms apart. | That takes four samples. | 44 |
| A policer is new each time that it is met. A deep bucket had refuted its limit in between. | Only a link's first policer lifts holds. One that is met again has a deeper bucket. | 39 |
| A shallow buffer on a swinging line is a policer. | No hello may have met a queue. | 32 |
| A silence of 1.5 times the longest so far is a cut. Bursts and stalls have long tails. | It takes four times, up to the same 0.5 s. | 32 |
| A policer's window excuses any number of moves. | It excuses one. | 30 |

A shrunk scenario then showed the loop itself. A policer whose bucket lasts 17 s dropped 52% of a load that it had been carrying, which passed for a failure. The traffic left, padding passed, and 4 s later it
returned inside the same window: 462 swings in 300 s. Now a link whose loss ends when its traffic leaves stays lossy for a minute, and its next such loss gets a trial. That has no swing.

**Tests.** `sim/tests/sim/false_failures.rs`. With the earlier build its scenarios flapped in 5 and 6 of 8 draws with bursts, in 6 of 8 on the swinging line, and in every draw behind the policers.

**Cost.** A flow that a deep bucket has drawn back now waits out its hold in the overflow, where it used to flap. A busy tunnel whose real loss happens to end just as its traffic leaves is avoided for a minute.
On a tunnel that loses in bursts, a real new loss of under a half that is no worse than they are waits for the hold. A link that has had a lull of 50 ms or more is suspended up to 0.3 s later.

## Results

These seeds were not used in tuning. The later build also has the same day's fixes to admission and the ingress. A difference under ten is noise.

| seeds from 700,000 | build | failed | flapping | swings | severe flaps | Locality | herding | severe stuck |
|---|---|---|---|---|---|---|---|---|
| 600 with hosts | before | 90 | 43 | 16 | 24 | 3 | 55 | 42 |
| | after | 76 | 23 | 9 | 6 | 6 | 54 | 41 |
| 2,500 plain | before | 101 | 18 | 3 | 5 | 15 | 73 | 26 |
| | after | 101 | 15 | 4 | 5 | 15 | 78 | 34 |

So the plain family did not improve. Its lines have no bursts, swings or deep buckets, and its flaps are of the kinds that are left.

## Tried, and not kept

| attempt | result |
|---|---|
| Counting congestion's loss in the patience for silence | The same 27 runs. |
| Suspecting a link only after four times its longest lull | 27 against 26. |
| A new hold after a detour that went unconfirmed or failed without a window | 27 against 28. |
| A new hold after a move onto a mended tunnel | The same 27. |
| No spill after a false alarm | 10 seeds of 600 against 14, but it strands traffic on a narrow way round, which a test forbids. |
| Only light room for a minute on any busy link that has failed | 13 against 14. |
| Taking a second for a policer on every bursty link | The overload of a swinging line then passed for a failure, in 4 of 16 draws. It now applies only where no hello has met a queue. |

## Swings that no inferred failure caused

A Claude model read the traces of the 16 swings in the 8,000 seeds from 9400000. The guess had been that they came from windows that an inferred failure opens. Only three did.

| seeds | what happened | fix |
|---|---|---|
| 6 | An ingress moved a flow from a detour to the vector. A relay on both paths, which was not on hold, then changed its next hop to the detour's. | Such a flow gets a detour along the vector's present path, for its hold. |
| 3 | A sound detour was dropped as unconfirmed. Its probes went home through a queue of 1 to 1.6 s that lost a quarter, and each repeat waited a round trip. | A short segment is sent three times on such a link. |
| 2 | The same on a detour of 30 to 40 hops, whose probes also waited for hellos. | Those of a path of over 0.5 s do not wait. |

The 4,000 seeds from 9404000, before and after: swings 10 and 2, severe flaps 11 and 8, any flap 35 and 22, Locality 18 and 23, herding 85 and 92. Those seeds were among the ones read, so the gain is overstated.
With the later fixes of bugs 10 and 161 too, the 4,000 before them gave: swings 6 and 3, severe flaps 9 and 7, Locality 24 and 20, herding 128 and 113, Repair 4 and 4. Of 500 with hosts, 5 and 3 swung, and 65 and 64 failed in any way.

**Tests.** The three in `sim/tests/sim/swings.rs`, each of which fails without its fix.

**Cost.** A flow that returns to the vector can count as detoured for a minute more, and is repaired as a detour is. Short segments cost three times as much on the links named.

**A regression.** A tester, a Claude model, found on real daemons that a pinned flow stayed up to 3 s on a relay that was stopping or drained, and lost a few packets at about one stop in six.
The pin was compared with the vector, whose metric still had the same penalty. It is now dropped on any jump of a cost in a settling window (`a_pinned_flow_leaves_a_stopping_relay_as_soon_as_the_vector_does`).
The log then names the same path as left and as joined, which was not mended.

**Seed 7701778** had another cause. A route that was not on hold left a new policer in haste, and the policer's window then excused a second move. The first move now uses that window up, and gathers room like any move that spends the hold.
That seed flapped in 28 of 60 draws, and now in none (`a_route_that_is_not_on_hold_retreats_from_a_policer_in_one_move`). Among 851 fresh seeds with a policer nothing changed: 9 and 10 flapped, and 68 were stuck.

**Not done.** Forbidding every return after an inferred failure. A link cannot tell those from real short cuts and spikes, after which a prompt return is promised.

## What is left

- A false suspicion sends traffic round a way without room, and it spills back.
- A silence of 0.2 s or more, from a stall or a long burst, suspends a link, and routes return when it resumes. A tunnel that loses 95% does that again and again.
- A relay changes its next hop just after another node has, or an ingress takes a detour over the next hop that a relay has just left. Either puts a flow back on the path that it left.
- Traffic returns to a line that its load made lossy, and leaves again when the loss comes back and opens a new window.
- A hole that nothing has met is found just after a move onto it, and the vector goes back, although the flow would pass (seed 7700433).
- Bursts in a link's first seconds have no history to be compared with.
- Several seeds with cross traffic rest on the simulator's mean wait, which jumps to the whole buffer within a millisecond when the load touches 100%.

`known_issues.rs` and `false_failures.rs` have tests for these that are expected to fail, though not one for each.

See also [relief without waiting](../relief-without-waiting.md).
