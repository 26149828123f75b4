# Real daemons at real rates and size

**Problem.** The herd had run on real daemons at a fifth of its rate. Real `funnel-sessions` had three times the simulator's p99, and broke promises when
daemons were short of CPU. At 900 daemons the peak had 50 times the simulator's moves. Nobody knew how much of that was the lab.

Unless a line says otherwise, the machines are 8-core VMs of an AMD EPYC under Linux 7.3, on hosts that others share. Builds are release builds without LTO. Figures are single runs.
The fresh network is `make.py --seed 31`. The runs that found the faults below used it too, though nothing was fitted to its layout.

## First, an account of the excess
Each probe now carries how long hosts have kept it, and the report splits the excess into path, sending, queues and hosts. A paced tunnel's queue is inside the daemon, so
a stay in a node counts as queueing while the tunnel was sending. The recorder has the same times, but would have had to pass them from machine to machine.

That settled `funnel-sessions` in one run. At scale 0.01 the p99 is 23 ms, of which the path is 3.6, against the simulator's 2.7 in all. Queues are 17: its 400 Mbit/s tunnels
hold 400 packets a second there, and at 87% full a packet waits for several. Hosts are 12, nearly all of it the VM's, as below. Neither simulator nor daemon was wrong about that.

## Faults in the product
All four need packets and real hosts. The simulator has neither.

**1. Our own queue entered the cost.** Two of four runs had 88 and 214 flaps. A tunnel that we filled to 85% or more queued for a second, by chance or after a stall of a host, with no sign of overload.
That passed the median for other people's queues, the cost went from 13 to 79 ms, and the link counted as failed. We first meant to call any link over 80% "full". But then it could never
see its path grow longer. A queue of ours soon runs empty and a longer path does not, so on a link over half full a rise now counts only as far as all nine recent samples show it.
Next-hop changes after 20 s fell from about 900 to 12. Of the search's seeds 0 to 1,500, 98 failed before and after.

**2. The flow queue dropped packets when it held two.** Light flows go first, so at 90% the heaviest flow can wait 100 ms while the queue as a whole is short. It was then dropped as late. One packet is over 1% of a slow flow's 10 s, so flows counted as stuck.
A short queue now drops no steady flow's packet. That covers 9 of the 12 spells of loss in one run's log. Serving in order of arrival while all fits would also cure the wait, and was not built.

**3. The start's noise stayed in short links' costs.** On 900 daemons 1,642 costs changed between 30 and 90 s, and 1,633 of those fell. The rush of the start had left 0.3 ms in them, which went by luck at any later time, or never.
They changed 47,000 next hops, 4,400 with traffic. The next correction now removes it. In a like minute there were then 15,000 and 1,300, on more machines and with fix 4, so that is no clean comparison.
Most of what is left is the minimum's creep, corrected on all links at 54 s. The search had 68 failures before and 67 after.

**4. The host's delay fed on itself.** This was "breaks promises when short of CPU". A slow host announces that on all its links, the news costs every host CPU, and they announce in turn.
225 daemons with 10,000 quiet flows on eight cores, for 32 to 40 s:

| | moves | flaps | control, kB/s | p99 excess in the last 10 s, ms |
|---|---|---|---|---|
| as it was, three runs | 73,500 to 75,000 | 950 to 1,650 | 29 to 31 | 25 to 110 |
| with two shapers that the daemons need not avoid | 63,000 | 1,937 | 36 | 21 to 96 |
| no host delay at all | 362 | 0 | 12 | 5 to 18 |
| **a second with over 200 updates cannot raise it**, two runs | 220, 257 | 0 | 11, 12 | 3 to 42 |

We had taken it for a machine that was simply too small. The price is that a host that slows down during a storm of announcements is found only after it.
Not built: announcing only a delay above the neighbours', which needs a new field in hellos, and ignoring just the first seconds, which would not stop a later start of the loop.

## Faults in the lab
- **It saw loops that never were.** It read 900 tables one after another while routes moved, and reported 17 unrouted pairs. Changes logged during a reading are now undone. At first that went back 2 s, and a slower reading made three more.
- **It does not explain a machine that is 10 ms late.** The daemons rightly take such tunnels for far slower, and the judge, which knows of no event, counts flaps. Such runs are invalid anyway.

## The herd at full rate
3 Gbit/s in packets of 1,280 bytes is 880,000 hops a second, and eight cores carry 130,000. So the packets have 8,900 bytes, and every MTU grows to match. The queues are still the lab's, since the kernel's could not mark paths.
This shows the control loop at real rates, with 14,000 packets a second in a tunnel. It does not show forwarding of ordinary packets at that rate.

| step, with `herd-small --packet-bytes 8900` | result |
|---|---|
| large packets alone, at scales 0.3, 0.5 and 0.7 | valid; calm in 2.1, 2.3 and 2.5 s |
| the same at 0.8 and 1 | both shapers were 98% busy; at 1 the run lost 60% |
| two machines, one for each site | lost 85%, and was stopped |
| three shapers | fine until the cut. The shaper that had the sinks then got a third of the gateways too |
| that, a heavy node's tunnels spread over the shapers, and checksums offloaded, which was 7% of the machine | four of 42 s were valid, and calm in 2.5, 1.2, 2.4 and 2.2 s. Two of 120 s were invalid, and one of those collapsed |
| senders that send once a millisecond, and heavy nodes favoured | two of three invalid, with the shaper 230 and 360 ms late, and one calm in 3.2 s |
| packets held without their zeros | two valid, with the shaper at most 17 ms late; calm in 2.6 and 1.6 s |

We take the last step's gain to be page faults: the cut put 60 MB into the queues at once. We did not count them. Two more runs were spoiled by our own tracing, and a dozen short trials without a cut are left out.

**Open: probes keep an overloaded machine so.** Five runs of 300 s on busy hosts (ffa5ae2; three of `herd-small`, two of `herd-sessions`) each overran the machine at some time, and none came back. Two had been calm for two minutes.
Control then stays at 3.5 to 4.8 MB/s a node, as many packets as the data. We blamed trains, and they were a tenth of it. It is probes, at 250 Mbit/s each, on links that the late shaper has taught a limit. In one traced run they refuted it
in 4 s and stopped, so we wrongly left them. Then we tried ending a probe that pads over 20 Mbit/s while either host reports a delay or an overrun. Under 12 s of eight busy processes, one pair of runs recovered with that and not without.
The other collapsed both ways, with 0.6 against 1.6 MB/s. That is too little to build on, and it would leave a slow host's limits untested. A bound on a whole node's padding is the next thing to try.

**The last three runs miss.** On 7d8c154, 120 s each, all were invalid: the shaper's p99 was 2.2, 10.9 and 5.4 ms late. They were calm in 1.6, 10.6 and 2.4 s, with 0, 954 and 0 flaps,
and lost 0, 0.003% and 0 in the last minute. The simulator is calm in 2.0 s. So the herd at full rate has six valid runs of about 42 s, on the reference network, and no valid long one.

## 900 daemons on several machines
Seed 31. **Every run was invalid**, since some machine's shaper was late. None shows that Neap meets the target, and none cleanly shows that it does not. Loop freedom and safe restart held in all.
The parts are each a p99 in ms, and do not add up. The simulator ran the same seconds at full rate.

| | commit | VMs | scale | s | shaper late | p99 | path | queues | hosts | moves | simulator: p99, moves | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| sessions | 207ad7b | 20 | 0.01 | 130 | 17.4 | 124 | 10.8 | 43 | 105 | 98,680 | | flapping, locality, herding |
| sessions | 207ad7b | 18 | 0.005 | 90 | 2.6 | 49 | 4.5 | 41 | 26 | 6,871 | | herding, by one flow |
| sessions | 7a9b241 | 33 | 0.01 | 180 | 8.1 | 169 | 7.0 | 30 | 153 | 11,181 | 3.29, 1,170 | three promises |
| sessions | 216f9fc | 20 | 0.005 | 300 | 3.0 | 97 | 5.9 | 59 | 52 | 39,710 | 3.27, 1,058 | flapping, herding |
| **sessions** | f273469 | 16 | 0.005 | 300 | 5.2 | 68 | 5.0 | 50 | 36 | 30,716 | 3.32, 1,134 | flapping, locality, herding |
| day | 207ad7b | 18 | 0.005 | 80 | 7.4 | 53 | 4.4 | 33 | 35 | 39,350 | | flapping; repair, by the lab's fault |
| day | 7a9b241 | 30 | 0.005 | 120 | 10.4 | 58 | 6.0 | 32 | 39 | 34,993 | 1.46, 7,762 | three promises, not repair |
| day | 216f9fc | 18 | 0.005 | 150 | 6.7 | 74 | 5.2 | 58 | 33 | 19,756 | 2.02, 4,230 | flapping, herding; repair, by the lab's fault |
| **day** | f273469 | 16 | 0.005 | 420 | 10.0 | 184 | 8.9 | 79 | 126 | 52,056 | 5.15, 8,926 | flapping, repair, locality, herding |

In the two last runs the packets' own sending was 3.1 and 2.5 ms, and the path's share was within twice the simulator's whole excess. The moves were 27 and 6 times the simulator's.
The scale explains little of that: with the same scale and random arrivals, the simulator has a p99 of 6.5 ms and 1,420 moves, with 36 flaps and four stuck flows of its own.
The last day lost 1.75%, had an outage of 69 s and 223,492 unrouted pairs. Its daemons waited for a core 26% of the time. We suspect that some did not answer when their tables were read, and **did not confirm it**.
Two more runs were stopped, and several trials of 15 to 25 s are left out.

`neap map --json` on one of 900 daemons, under the day's load, took 0.5 to 1.3 s, and up to 1.8 s just after a node was killed or paused (7a9b241).

## The funnel and the herd of sessions, seed 31
On ffa5ae2, 300 s. Three valid runs of `funnel-sessions` at scale 0.015 had a p99 of 39, 34 and 34 ms, of which the path was 2.2, 1.2 and 1.7. The simulator has 0.89.
**All three broke a promise**, with 75, 55 and 0 flaps and 867, 5 and 1 stuck flows. Their daemons waited for a core 20, 7 and 9% of the time. At 0.025 the machine was too small, and lost 9.6%.
Fast babeld, for 200 s, had a p99 of 106 ms and lost 2.0%. Both runs of `herd-sessions` at full rate collapsed, as above. Fast babeld's was invalid too, and lost 36%.

On 7d8c154, 200 s, at scales that fit:
- `funnel-sessions` at 0.01, with packets of 1,200 bytes. One run was valid, with 160 moves, no flap and a p99 of 53 ms, of which the path was 1.5. It had one stuck flow, so **it broke a promise too**. The other was invalid, 18 ms late, with 956 flaps and 260 stuck flows.
- `herd-sessions` at 0.5, with large packets, was valid and broke nothing. It had 23 moves and a p99 of 10.6 ms, of which the path was 9.1. The simulator has 9.15 at full rate.

### A collapse that was no regression
On 7d8c154, with `/dev/cpu_dma_latency` held, `funnel-sessions` at 0.01 with its own 200-byte packets lost 53% and had 11,898 flaps. `herd-sessions` at 0.1 had 1,278 flaps. Both runs were invalid, where older builds had had valid ones,
so we suspected the new code. f3cb91f and 7d8c154 then ran in turn for 75 s on three VMs, without that hold.

| | f3cb91f | 7d8c154 |
|---|---|---|
| `funnel-sessions`: share lost, all runs invalid | 85, 67, 78, 80% | 73, 64, 58, 76% |
| `herd-sessions`: Gbit lost; p99 excess, ms. A star marks an invalid run | 0.48, 0.19\*; 68, 18\* | 0.24, 0.29\*; 12, 94\* |

Both versions collapse alike, with daemons that wait for a core for over 120% of the time. Why that size fitted eight cores before is not known; the hosts were busier.

## 900 quiet daemons on one machine
**Not shown.** `tidewell-quiet`, seed 31, on 7d8c154 with LTO, on a machine of 32 cores. Builds and other labs ran on it too: its load was 17 before the start.

| | valid | converged, s | control, kB/s | a daemon's share of a core | waited for a core | result |
|---|---|---|---|---|---|---|
| `--scale 0.01 --packet-bytes 1240 --duration 100` | by the lab's rule | 33 | 24.9 | 2.0% | 169% | collapsed: 25% lost, p99 2.2 s, four promises broken |
| `--flow-share 0 --duration 90` | no, 3.6 ms late | 21 | 5.6 | 0.76% | 7.5% | no move, no flap, no false down |

The target for an idle daemon is 0.5%, and both figures include the start's aftermath. A third run, with the tunnels at full rate, was not started, for lack of time.
The first run shows that the lab calls a run valid however starved its daemons are. Whether the other work alone starved them is not known. It needs an empty machine.

A rehearsal with 225 daemons on eight cores took 0.3% of a core each and 1.4 kB/s when idle. With traffic the p99 was 3 to 5 ms and control 7.5 kB/s.
About 2 kB/s of that is the probes of packet size, every 5 s, which the simulator does not play.

## What the VMs do
- With all eight cores spinning or polling, the whole VM stops for 10 ms on a grid of 100 ms, as under a quota. Holding `/dev/cpu_dma_latency` brings that on, so seated runs are better without.
- A kernel thread takes one core for 25 ms every 0.54 s. Seated daemons cannot leave that core.
- A hop costs a daemon 25 µs among 96 on a quiet host, and 60 to 100 µs among 900 on busy ones. The profile is flat.
- In every set of 20 to 33 VMs, two or more had a host that was late by 10 to 100 ms at p99. Some turned so in the middle of a run.
