# Leaving a tunnel in 70 ms, when a wrong guess is a flap

## The problem

A flow was dark for 0.23 s at the median after a cut, nearly all of it the 0.2 s of silence that suspends a link. The aim was 0.1 s, and 0.3 s at p99.

## The limit

The last packet arrives one delay *d* after the cut, so nothing can be known at the near end sooner. A cut of one direction takes 2*d*. Then a silence must be
told from the gaps that the link has anyway. With a thousand packets a second, loss explains no gap of even 10 ms. What does is a host that stalls, or a
spike of delay, and neither can be told from a cut until it ends. So there is no safe threshold, only a price for being wrong.
Our own floor is the 25 ms tick: a sender whose data stops sends a beat up to two ticks later, which gives *d* + 50 to 75 ms. Faster ticks would cost every idle daemon processor time.

A tunnel that carried nothing has no gap to notice. A repair that turns to one, which the same failure took, must ask it and wait a round trip and the same 0.2 s.
That is the tail: 0.2 + *d* for the news, and then 0.18 + 2.5 *d*.

## Options

| option | outage p50 and p99, `small-faults` | a stall of 120 ms at one node |
|---|---|---|
| suspend after 0.2 s, as before | 0.23, 0.68 s | nothing |
| suspend as soon as the silence is unusual | 0.07, 0.37 s | 640 changes; 226 routes change twice or more |
| go round under the hold, and announce nothing (built) | 0.07, 0.53 s | 175 changes; none twice |
| the same, however long the way round | 0.07, 0.56 s | 178 changes |
| beats every 10 ms | not built: 2.5 times the beats, which are already 2 of 6 kB/s | |

A wrong suspension is a change out and a change back, which is a flap, and Bounded flapping outranks speed. A change under the hold cannot flap. Its price is that after a false alarm
traffic stays away for a minute, so it goes only to a path about twice as long at most, and only for routes that carry traffic.

Detours do not leave early. Their flows would fall back into the full tunnel that they had left, with their hold spent.

## What each part gains

Simulated, each row adding to the one before. Other work landed between the second and the third.

| | `tidewell-faults` p50, p99 | `small-faults` p50, p99 | the same on real daemons |
|---|---|---|---|
| before | 0.228, 0.369 s | 0.227, 0.683 | 0.24, 0.58 |
| the near end goes round; new traffic probes an idle link; waypoints stop at a suspension | 0.072, 0.348 | 0.210, 0.521 | 0.21, 0.58 |
| with idle links resting | 0.073, 0.298 | 0.126, 0.608 | |
| neighbours that routed through it leave too; the far end is told; a link that wakes is probed | 0.072, 0.263 | 0.072, 0.531 | 0.093, 0.586 |

In the large network 98% of repairs have a feasible neighbour at once. In the small one a site often has one good tunnel, which all its nodes use, so its owner has none.
Its request for a rank is what tells them: a next hop asks for a repair only if it has no way of its own.

## What went wrong

- **A link that showed no lull.** The threshold was learned from the silences seen at our ticks. When the two ends' ticks were in phase those were zero, and one lost beat moved traffic. Beats and thin data now count as a tick's lull.
- **Our own surge looked like silence.** A probe behind a flood waits in its queue. On `elephant` the flood then left its tunnel with its hold spent, and 73 Gbit were lost. A link without beats is now suspect only if a hello is overdue as well.
- **A false alarm was not harmless.** The move claims no room and spent the hold, so after a stall of 120 ms 500 Mbit/s sat on a way round of 100 for a minute, and 24 Gbit were lost. Checking the first link's room would not do, as the narrow
  tunnel may be further on. Flows may now leave an overflow after such a move as they may after a repair. A stall is no event in a real run, so that case can flap, but only where traffic is being lost.
- **Requests went back and forth** with a neighbour that had no other way, 52 in one silence, and the model check never ended. Each way is now asked once.
- **The first guess was that the far side of a cable cut would need announcements.** The big fault in `tidewell-faults` is 350 tunnels at random, and local repair covers it.

- **A surge hid a second failure.** A node did not suspect a link on which its load had just surged. But the load surges just where a repair has put it, and when 5% of the tunnels are cut, that link may be dead too.
  It now suspects the link, and only keeps that from the far end. On one network the p99 of that fault fell from 0.50 to 0.32 s.

## What is left

- The rest of the tail is flows on detours, which wait for the suspension, and flows that meet two cuts in turn. A detour that left on suspicion would flap after every false alarm.
- A later run of `small-faults` on real daemons gave 0.109 and 0.657 s, and three flaps in the tables, none on the wire. The two runs before it had none. Their cause is not known.
- Other networks of the same kind miss the aims: seeds 7 and 8 of `tidewell-faults` give 0.096 and 0.107 s at the median, and 0.43 and 0.41 s at p99.
- `small-faults` misses 0.4 s at p99, for the idle tunnels above. Flooding each suspicion would start their probes 0.15 s sooner, and is still not enough without a shorter wait for the answers.
- A spike of 300 ms is a cut for as long as it lasts, so a p99 of 0.3 s and no suspension cannot both be had. `delay-spikes` ends no epoch. Its first spike suspends the link, and a like one later does not: 2 false downs, where there were 8.
