# Learning a capacity, and doubting it

This is the design of 1788d2f. [Capacity is what is left for us](capacity-left-for-us.md) replaced it, and keeps its tests.

## A false capacity

Three rising hellos were taken for our own overload. An independent check with real daemons sent a 10 ms ramp of someone else's
queue through a tunnel that was 3% full. The daemon learned 0.58 Mbit/s of 20, paced to it, and lost 4,419 packets when the load
rose. The simulator's scenarios had no such ramp. Demanding five rises would only have needed a longer one.

The check has ten daemons, tunnels of 20 Mbit/s, UDP, TCP and faults, for 192 s. With its delay lines 1 to 2 ms late, 25 of 38
directions were believed under half their size, for 837 s in all. On a quiet machine it was 1, for 6 s.

## Patches that did not hold

Each new false capacity had been given its own cure, until there were five: a provisional capacity that a shrinking queue unlearned,
a trial's verdict, a guess that other traffic outgrew, a guess that a probe outlived, and demand beyond what had taught it. The first
brought the check only to 24 directions and 636 s, under somewhat less noise.

We then logged every interval, with the check squeezed onto two cores. Of 300 falls below half the true size, the trial made 243 and
the provisional capacity 57. Loss made none. The trial paced TCP under what it had been passing, and took a queue that then went away for
proof. A stall's queue always goes away. Worse, the experiment could not fail on a tunnel that TCP merely crossed on its way
to a bottleneck elsewhere. All five cures watched the same five delay samples a second that had caused the mistake.

## One rule

A train does not depend on those samples. So a queue is now only a hint, which is believed if a train arrives no faster than the traffic
did. Loss and long queues are still believed at once, and a train follows. `crates/sim/tests/capacity.rs` plays stalls, ramps and
limited TCP packet by packet; the old code learns 2.0 and 0.98 Mbit/s of 20 there.

| the check's two runs with faults | directions under half, of 38 | seconds in all | the wire's worst lateness in a median second |
|---|---|---|---|
| old, two cores | 37, 35 | 1,824, 1,189 | 11 ms |
| new, two cores | 4, 4 | 18, 14 | 22 ms |
| new, six cores | 0, 0 | 0, 0 | 2 ms |

A train's plain rate cannot confirm anything, because a stall stretches it, and a hint that asks often enough would get its answer in
the end. The far end therefore also reports the rate without the longest gap. A stall then errs only towards "faster", which teaches nothing.

Not built:

- Voiding samples when either daemon knows that it stalled. Here the stalls were in the wire, and neither end knew.
- Acting on a hint first and asking afterwards. It saves a round trip, but a price can move traffic for a minute in that time.
- Taking the train's rate as the capacity. At 200 Mbit/s on real daemons trains gave 180 to 201, and a pace needs 2%.

## What went wrong on the way

- **Trains into a full queue.** Eight cars measure nothing beside 27 ms of jitter, and a full 1.2 ms buffer admits one. The fault search broke
  Repair in 3 of 2,000 schedules. Trains now grow with the swings of the delay, and a lone car counts as a full queue. Part of it was the
  model: with fluid at exactly the tunnel's rate, one packet too many blocked all packets for ever, while the fluid passed.
- **Waiting for a train when the buffer overflows.** `scenarios/equal-roads.json` calmed 0.6 s later. Heavy loss behind a long queue is proof.
- **Policers.** Trains pass one at line rate and raised the capacity to that. A third of the traffic was then lost for good, as the link's
  own loss. Loss that begins at a new peak of load is now proof even under a known capacity. Before that, a trickle of loss in each probe
  was absorbed too, and the capacity crept up 12% in 140 s.

## Slight loss under a pace

With 0.6% random loss, every interval at the pace "lost packets at full load", and taught a capacity 0.6% lower. At 85% the loss was at last
called foreign, the capacity was forgotten, and nothing could be learned for 30 s, in which a 1.4 s buffer filled and passed for distance.
Three intervals that send less than got through, and lose as much, now settle it. The earlier capacity stands, and only that much loss is
excused. Of 120 random overloaded tunnels with a fault, loss, jitter and buffers up to 2 s, 47 ended with light flows queueing, under 92%
delivered or a false alarm. Now none does.

## What it costs

In the simulator, eight seeds of `funnel` lost 20.8 Gbit against 20.9, and four of `herd` 6.0 against 5.9. On `replicas` the games' p99
averaged 2.65 ms against 2.4 over 24 seeds, most of the difference being one seed's 6.3. Of 2,000 fault schedules 35 broke Locality, against 39.

## The elephant's second move

On real daemons `elephant` needed a second move in about half the runs, and never in the simulator. We blamed the train, which at 1,250
packets a second has ten cars. That was wrong: trains gave 9.7 to 10.0 Mbit/s of 10. The route's rates were at fault. They were the larger of two
measurements of 250 ms, in which a bucket has about ten packets, and the larger of two such counts is some 6% too high. A route that must shed
60% of its traffic then sheds too little, and left 9.2 to 9.7 Mbit/s where it aimed at 8.8. Fluid has no such noise. Two measurements within
a factor of 1.5 are now averaged.

Three runs of 150 s were then calm after 2.2, 2.4 and 3.0 s, with one spill each. In one, the route moved traffic back at the end of each hold, with
no loss. An earlier run beside `herd-small` and `small-peak`, all on six cores of a busy machine, was calm only after 219 s. All three lost packets in the same
seconds, so we blame the host.

## Outages that passed for floods

One search seed learned 0.1 Mbit/s of 1,000. We took it for a rarity, and logged every capacity that fell under 3.2 Mbit/s, which no tunnel in the
search is near: 1,037 in 2,401 schedules. A cut of half a second loses most of an interval's packets, as a flood does, and on a new link any load is a
new peak. Two intervals of 10% loss did the same. Trains put most of these right, but the doubt that calls a train died with the epoch, and the false
size spread to other tunnels as their guess.

| loss is proof when | false capacities |
|---|---|
| it lasts two intervals at a new peak, or one long one | 1,037 |
| the same behind a queue above the noise; otherwise three intervals with 16 packets lost | 195 |
| the queue must hold a packet at the rate that passed; without one, 100 packets a second must pass | 54 |

The last is in use, and the doubt now outlives the epoch. The price is that a policer under about 1 Mbit/s counts as a lossy line. The search's count
of slow flows did not move (26, 27 and 24), so this was a wrong answer that seldom broke a promise.
