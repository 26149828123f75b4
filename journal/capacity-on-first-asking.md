# A capacity must be right the first time

This goes on from [capacity is what is left for us](capacity-left-for-us.md), whose design it keeps.

## The problem

At f3cb91f 6% of the search's schedules failed, and 14% of those with a policer, cross traffic or an uplink. A route moves once a minute. If it moves on a wrong
capacity, it must either move again, which is a flap, or stay, which is a stuck flow.

Whether a seed fails is a noisy measure: any change of timing swaps about ten of 2,700. So we also set each link's belief beside the simulator's truth, twice a second, and counted the
seeds with a lasting error of each kind. The heavy seeds below are the 2,716 under 6,000 that have a heavy load and run in about a second.

## What was wrong

| belief | cause | now |
|---|---|---|
| too high | what arrived was scaled up by the link's own loss, an estimate that took 10 s to fade and crept up under overload. So 1,000 Mbit/s became 1,515 | a limit is what arrived. Own loss is set only by a trial, and is void once the loss halves |
| too high | a probe that padding could not push further raised the limit by 4% each time, and one that a policer's bucket let through refuted it | a limit goes only after 2.5 s' worth has passed beyond it |
| too high | a probe measured by its first sign, 40 ms long. It could raise a limit and never lower one, which is probably how a real `cross-traffic` kept 30 Mbit/s for 20 | a sign away from the limit is followed by a second, longer look, which may move it either way |
| too low | echoes of what was sent during a trial, a probe or before a join came after it, and were read as news | what was sent before the last action is no sign |
| too low | an uplink's leading link had loss of its own, and choked all the others | the member that loses least leads |
| blind | no train shows in a full or shallow queue, nor behind a policer, so such uplinks were found late or never | congestion is a test too: who met the same queue or loss, in the same departure times? |
| blind | 1 Gbit/s on a 20 Mbit/s tunnel kept its hellos out for 3 to 5 s | the pace is halved while no echo comes |
| lossy | health reached its verdict before the trial had begun | loss that a trial could explain is undecided until then |
| excused | every fall of 12% was *revealed*, though most were only our learning the truth | only if more was passing in calm within 3 s, or at a first policer |

## What each part gains

Each taken out alone, on the heavy seeds. The code base was moving, so compare only within a row. A row of 2,379 seeds is marked.

| taken out | failed, with → without | flaps | kept? |
|---|---|---|---|
| congestion as a test of uplinks\* | 187 → 228 | 35 → 67 | yes |
| the bucket and the second look, together\* | 187 → 207 | 35 → 53 | yes. They raise the mean control traffic of those seeds from 9 to 14 kB/s, as a probe now drains a bucket |
| undecided loss\* | 187 → 192 | 35 → 42 | yes |
| trying other people's traffic again | 278 → 291 | 41 → 50 | yes |
| a train for an unexplained queue | 278 → 280 | 41 → 52 | yes |
| a growing queue kept out of the cost | 278 → 284 | 41 → 52 | yes |
| a probe where jitter hides the room | 219 → 224 | 40 → 40 | yes, on little evidence |
| halving a flood | 219 → 220 | 40 → 36 | yes: the search cannot see it, but the tunnel is measured in 1.5 s and not 4 |
| revealing a fall; revealing a policer | 219 → 222; 219 | 40 → 39; 39 | yes: most falls come with a repair's window, but the promise has these excuses |
| granting no room that a probe has in doubt | no change in 1,358 | | yes: it is what makes the probe of use to a claim |
| believing a queue that grows again after a trial | 278 → 278 | 41 → 41 | no |
| inferring other people from the line rate when a trial's queue ends | 278 → 277 | 41 → 43 | no |
| a train's word beyond the reach of padding | 219 → 219 | 40 → 40 | no |
| rough line rates, and the trains that refined them | 219 → 219 | 40 → 39 | one branch stays, as real hosts seldom give better |
| a new check for other people after five minutes, and ending a probe on slight loss | 219 → 210 | 40 → 46 | no |

## Results

Seeds 20,000 to 26,000, of every kind and not used in tuning. Both builds are 6202c53, the first with the old module put back. So the difference is this work's alone.

| | failed | flaps | stuck | Locality | Repair | seeds with a wrong belief | falsely revealed | mean control, kB/s |
|---|---|---|---|---|---|---|---|---|
| old module | 263 | 91 | 174 | 22 | 4 | 698 | 385 | 4.4 |
| new | 229 | 39 | 177 | 19 | 3 | 387 | 92 | 7.2 |

Of the 229, 59 had a wrong belief at some time, most of them only a trial's cut. We think that the added control traffic is padding on fast policed tunnels, which probes used to give up on.
It did not rise on the reference scenarios.

On real daemons at 8cc4343, one valid half hour each of `shared-uplink`, `cross-traffic` and `ramp` lost 0.0000%, and `policer` 0.0074%. None flapped or broke a promise.

## Tried and undone

- **Diagnosing slight loss by sending more.** It drops no user's packet on a merely lossy line. Failures went from 274 to 278, and seeds that blamed a sound tunnel from 45 to 60: beside other people's traffic an eighth
  more of our load hardly shows. The false policers that it was meant for came from a trial with no test of significance, which it now has.
- **Ending a probe on its sum of losses.** It counted the cars that the train before it had lost, so a false limit behind a shallow buffer stayed for good.
- **Pacing firm traffic to what others leave, when we send more than they do.** Light flows then lose nothing. Of 956 schedules with cross traffic 79 failed and not 86, but the last minute's loss rose from 7.4 to 8.8%. Yielding always: 82, and 11.1%.
- **Joining links that are merely congested at once.** Faults coincide, and an idle member never contradicted the rest. The queue or the loss must match.
- **Proving all room with padding before it is granted.** On paper only: one probe of a gigabit is a node's control traffic for five minutes.

## Wrong guesses

- That most stuck flows beside a policer came from a wrong capacity. They hardly fell. In most the capacity is right within a second, and the route has no way out or has spent its hold.
- That the module would shrink. What paid was mostly new: it is 2,770 lines with its tests and 61 constants, where it was 2,435 and 58.

## What is left

- Other people filling over four fifths of a buffer of some ten packets. Their waits pass for jitter and hide the queue, and a cut of our small share eases too little to tell.
  The simulator adds to this: its padding displaces fluid in a full buffer, so a probe loses 2% where a real one would lose 40%.
- A policer that a restart has forgotten, or that a route left before the node had noticed it. The next retreat is not excused.
- `an_overload_is_known_in_a_third_of_a_second` holds for its twelve seeds. Over 240, nearly a third took 0.45 to 2 s, as the rig's even arrivals keep hellos out of a full queue.
  One train misses other people's traffic in about one try of eight.
- A lab test twice saw all twelve flows leave a slightly overloaded tunnel. 45 runs of its network and load with a release build of 8cc4343 all kept seven or eight, so the cause is unknown.
