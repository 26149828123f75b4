# A route has one move, so the move must be whole

## The problem

The [new model of a link](room-and-pace.md) took away the hold's guesses, and severe stuck flows rose from 185 to 310 of 18,000 seeds. The old core had got those flows out by flapping.

To find the kinds, each stuck flow was printed beside the path on which the judge saw room, with what the daemons believed of that path. Of 45 seeds:

- Most were a move that fitted only in part. Grants last 2.5 s, and finding room on unmeasured gigabit tunnels or over long paths takes longer. The ingress moved what it had, and that spent the hold.
- In several, a false suspicion of other people's traffic stood for 30 s or for good, because no later train could raise it.
- In several, a light flow stayed on a tunnel that other people overfilled, since 16% of loss cost only 160 ms.
- In a few, the ingress planned by reports that counted its own lapsed grants.
- The rest were holes, stale limits, other routes' growth, and paths of over a second.

## Options

Each row switches one thing off in the same build, on the tuning seeds `0..9800`. Builds that should not differ gave 113 to 123 stuck and 274 to 279 for `no_herding`.

| switched off | severe stuck | `no_herding` | swings | kept |
|---|---|---|---|---|
| nothing | 121 | 277 | 16 | |
| renewing grants for up to 10 s before a move that spends the hold | 133 | 292 | 15 | yes |
| letting traffic that is being lost bet on twice a lower bound | 140 | 300 | 16 | yes |
| forgetting reports over a second old when a tunnel overflows | 125 | 303 | 20 | yes |
| 40 ms, not 10, for each 1% of loss | 132 | 275 | 16 | yes |
| ending a grant once it shows in the load | 123 | 275 | 17 | yes, for `full-queue-among-four`: it fails 38 of 60 draws with this, the shrinking of grants and the cure for floods below, and 49 without them |
| excusing a spill onto a tunnel that has just come back | 131 | 285 | 16 | no: near the noise, and a third kind of negotiation |
| putting off a trifling move for 15 s | 122 | 279 | 16 | no |
| a verdict of its own for our overload, so that it never counts as a failure | 113 | 274 | 15 | no |

On 3,000 seeds, waiting 6 s before any partial move gave 50 stuck against 43, and probing a pressed limit every 30 s rather than 4 gave 47. Giving the hold back for any change in a window gave 48 against 45.

## Faults that the tests of capacity showed

| fault | cure |
|---|---|
| A limit that was 3.5% too high stood for good, since a short queue only confirmed it. | Each short queue moves the limit by up to 2% towards what passed. |
| Two tunnels on one uplink each found a limit, and their probes kept each other congested. Neither ever sent the train that would have joined them. | That train no longer waits for calm. |
| A train on a full line left 30 ms of queue, since the line's own queue passed for jitter and lengthened the train. | It is 4 ms long there, and the pace makes up for it. |
| A flood on a resting link was paced to 2 Mbit/s at once, as the silence counted from the last sample. | It counts from the surge. |
| A claim waited a second for trains that could add only 14%, and `elephant` lost 1.85 Gbit. | It waits only if the train's upper bound leaves more to find: 0.76 Gbit. |

## Faults that the shrunk scenarios and real daemons showed

Counts are of draws of one scenario that had a swing.

| fault | cure | before, after |
|---|---|---|
| A tenfold overload of a shared queue was left unpaced, lost 90%, and was taken for a failure. | At most 1.6 times what gets through is sent. | `flap-own-overload`: 12 of 24, none |
| Traffic bet on a tunnel that lost 9% to other people's overload, lost half there, and fell back. | A tunnel that loses over 5% has room for a light load only. It costs about 13 stuck seeds in 9,100, but swings rank higher. | the two `loop-` scenarios: 7 of 144, 1 |
| A retreat from a policer sent flows back to where they had just been. | Only a window of over 2 s frees a flow that has moved. | in the search, 11 of 5,600, and 12 of 9,800 |
| After a flood, the load took seconds to fall, since the few packets left made any change look like chance. Renewals of a grant with tiny flows went on for 10 s. A grant counted on top of load that had since left. | Each is put right. | `full-queue-among-four`: `no_herding` in 64% of draws, 44%. The old core had 38%, as it let the first half second queue up in the tunnel and not be dropped. That cause is a guess. |
| On real daemons, 100 ms of jitter set a limit on an unmeasured link that had just gained traffic. | A queue sets such a limit only if it has doubled. | `jitter-drops-and-pads` passed 4 of 8 runs, then 14 of 14 |

The rule for a doubled queue still failed 1 of the next 3 real runs. It is gone: without it 26 of 26 runs lost nothing, and no simulated scenario changed.

## A queue that grows slowly

On `ports`, other people's traffic fills a port long before our load nears the line's rate, so the queue was left to overflow. Means of eight runs on four networks, all used in this tuning:

| a trial starts when | p99 excess, ms | Gbit lost | |
|---|---|---|---|
| (the old core) | 37 | 0.10 | 9 swings |
| the queue grows past 120 ms | 54 | 0.15 | |
| it grows past 60 ms | 31 | 0.11 | 100 ms of jitter would pass for that |
| it grows at all | 19 | 0.10 | so would any jitter. Not run on real daemons |
| it grows in 8 samples running | 52 | 0.13 | at five hellos a second that is too late |
| it grows in 8, 6 or 5, with a hello 25 ms after each rise | 37, 31, 31 | 0.13, 0.12, 0.10 | 6 was chosen, and 26 of 26 real runs with jitter lost nothing |

## What changed nothing

Keeping the hold when a detour lapses changed nothing in the shrunk scenarios. Nor did searching by our own tunnels as they are, not as last listed, or not spending the hold while flows wait to return to a hole.

## What is left

Of 100,000 unseen seeds, against the old core's rates on 18,000 others: swings fell from about 770 to 99, and severe flaps from 620 to 214. But severe stuck flows rose from 1,030 to 1,392,
Locality's failures from 360 to 611, and severe slowness from 11 to 46. The kinds below come from reading a dozen to 45 traces of each count, so their shares are rough.

| count | kinds |
|---|---|
| swings and severe flaps | Loss of our own making, behind a policer or heavy jitter, is taken for the onset of a failure and opens a window. A tunnel that bulk fills is suspended. An overloaded shared uplink makes its idle tunnels lose half. A relay changes its next hop just after an ingress has. |
| stuck | The hold was spent, and then a ramp, another route's sessions or cross traffic filled the path. A jittery gigabit line's room cannot be proved. A limit from a passing event stands for ten minutes. A tunnel that is recovering from loss gives no room yet. Claims over paths of a second lapse. Heavy flows are kept from a hole that they would pass. |
| slow | About a quarter are relays whose packets wait 1 to 4 ms, on paths of about a millisecond: such a host is no longer charged, as that is what made 900 daemons collapse. The rest are stale limits, flows that wait in a paced queue, and holds spent on the second-best path. |
| dark | A tunnel that lost most of its data is tested only every 2 s, and loss near one half takes seconds to rank. |

`link/` has 4,271 lines and 272 numbers, against 4,163 and 359. The aim was 3,000 and 200. One model took fewer numbers, but trains, trials, probes and uplinks each still earn their keep in the tests, and they are most of the code.

## Wrong guesses

- **That the rewrite should land in pieces.** The new link under the old hold fails half as many seeds again as either, so they went in together.
- **That a hold spent on a trifle was a common cause.** It was in the traces, but saving the hold changed nothing: the real move then came no sooner.
- **That a biased leader explained the slow parting of false uplinks.** Correcting its samples by the other members' loss changed not one digit.
- **That the search would show each fix.** Kinds that fail 60% of a shrunk scenario's draws are one or two seeds in 10,000. The shrunk scenarios found them; the search only guards the rest.
