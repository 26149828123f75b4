# The cost of a hop in the lab

**Problem.** At 1% of its rates the full peak is 930,000 packet-hops a second, but only about 1,000 for each daemon, so nearly every packet
wakes a process. A hop cost 90 µs of CPU, and daemons waited for a core 13% of the time while a quarter of the machine was idle.
That wait counts as excess, and 1 ms of it breaks Locality within a site.

Figures are from 8 or 12 cores of a 32-core VM whose other cores were in use, and whose host took up to 4% of the time. They are single
runs of 14 to 45 s unless a range is given. The networks are of the `tidewell` kind: 90 nodes make 50,000 hops a second, and 150 make 110,000.

## Where it went
Of the 90 µs, forwarding threads took about 42, control threads 11, shapers 20 and senders 6. We expected too many system calls. But a relay makes only three
for a packet, and the profile was flat: a function of a few instructions had 0.4%. Only waking and switching stood out, with 14% of the machine.
We take the rest to be cold caches, and the hypervisor's work on each interrupt, timer and halt, though there were no counters to show that.
So we left the system calls alone, and tried to avoid those three.

## Options
150 nodes on 12 cores. The flows over 2x include the overload at the start.

| | daemons' cores | their wait | shaper's p99, ms | p50 excess, ms | over 2x |
|---|---|---|---|---|---|
| a few shapers that tick, daemons anywhere; three runs | 6.1 to 6.3 | 13 to 18% | 0.4 | 2.2 to 2.5 | 124 to 264 |
| a real-time shaper ticking on each core, its daemons pinned there | 5.6 | 41% | 0.3 | 5.0 | 984 |
| the same with ticks of 0.2 ms | 5.4 | 20% | 0.6 | 2.9 | 372 |
| shapers spin at normal priority, pinned daemons | 4.6 | 1.3% | **3.5** | 1.3 | 18 |
| the same with real-time daemons | 3.9 | 0.3% | 1.7 | 1.1 | 1 |
| shapers spin at the least priority, with an usher; daemons anywhere | 7.1 | 5.0% | 1.8 | 3.1 | 316 |
| **the same with pinned daemons ("seated")**; four runs | 4.3 to 4.7 | 2.7 to 4.5% | 0.8 to 0.9 | 1.2 to 1.4 | 1 to 105 |

Pinning alone was our first guess, and made things worse: twelve timers cost more than the wake-ups had. Real-time daemons looked best until
they had 8 cores. Then they starved the shapers, took the delay for queues, and the run ended 3 s behind. The usher exists for that: a shaper must
be last while there is time, and first when there is none. With a patience of 0.25 ms, the p99 lateness on full cores was 1.9 ms, and with 0.1 ms it was 1.2.

At the load meant for one machine, 90 nodes on 8 cores, alternately, with the same daemon, three runs each:

| | daemons' CPU for a hop, µs | their wait | p50 excess, ms | p99 in each of the last 6 s | over 2x |
|---|---|---|---|---|---|
| before | 53 to 60 | 2.0 to 2.7% | 1.1 to 1.2 | 3.2 to 4.4 | 4, 4, 4 |
| seated | 34 to 37 | 0.3 to 0.5% | 0.45 to 0.49 | 2.4 to 3.7 | 3, 2, 0 |

At this load, daemons that may run anywhere did a little better still (a wait of 0.07%), but that did not last to twice the load.

## What it does not do
- It hardly raises the most that a machine can carry. 150 nodes on 8 cores were valid at peak only when seated, but a node's death then overloaded
  them. Seated, the outage was 8.8 to 28 s at p99, as lost probes bring more probes. With two ticking shapers it was 2.1 and 4.4 s: an overload is shared better without pinning.
- Locality is still at the mercy of stalls. 150 nodes for 135 s had 2 of 6,666 flows over 2x, both within a site and 1.1 and 1.4 ms over their best.
  The judge takes a mean, and a slow flow has 30 samples in a minute.
- A core that spins has no credit with a busy host. One run in three parts, with the machine full of other work, was invalid at a p99 of 3.6 ms.

## Hubs
A gateway of the herd takes 35,000 probes a second after the cut, and needs more than one core. Seated, the outage was 17 s at p99, against 13.5.
Running hubs at nice -12 instead gave 3.3 and 3.9 s. With that, spinning shapers and no pinning, it was 0.8, 5.1 and 3.7 s, which shows no gain. So a part with a hub is not seated.

## Tried and dropped
- The shortest scheduler slice for the daemon's forwarding thread, so that it would cut in on control threads: a wait of 4.6 and 2.4%, against 2.7 and 3.4%.
- Letting pinned daemons spill onto the spare core: it softened an overload, and cost a fifth more CPU without one.
- Three ticking shapers on 8 cores instead of two: the daemons then waited 92% of the time in a fault.

## Not on one machine
Seating was at first chosen for any busy run. `tidewell-quiet` on 900 daemons, 29 to a core, then collapsed twice: 134 and 544 false downs, and a p99 excess of 117 and 331 ms, against
6.4 ms without it. A peak of 300 nodes lost 210 tunnels in one run, probably to another program on one core, and none in the next. So only the parts of a run on several machines are seated by default.
