# An unkind underlay in the tunnel model and the simulator

## The problem
Every fault that broke a promise on real daemons at 1788d2f was one that no scenario could describe: a tunnel that drops only data,
a policer, other people's traffic, a shared uplink, a throttled relay. Each lives in the grain of packets, which a fluid lacks. A fluid
model that is kinder than life would let a core pass here and fail there.

## Choices
- **One backlog for a queue and a policer.** Missing tokens follow the same equation as queued bytes. A policer only leaves out the wait,
  and asks for tokens for the whole packet. A test holds it to a plain bucket of tokens, packet by packet.
- **An exhausted policer is not fair to all sizes.** Giving each control packet the fluid's chance was the obvious model. Beside Poisson
  packets, hellos nearly all pass and full-size train packets mostly do not, which is just what misleads a capacity estimate. So the spare
  tokens are drawn from the stationary law. At 1.5 times the rate it agrees with real packets within 0.03, for 80, 500 and 1,200 bytes.
- **Cross traffic is packets in the lab and fluid in the simulator.** Fluid beside the lab's real packets would take all the loss itself, since
  a packet that finds the backlog at the buffer gets in. Packets beside the simulator's fluid would cost a draw each. Both are held to M/D/1: within 8% of its mean
  wait at loads of 0.3, 0.6 and 0.85. The fluid's random wait is drawn once for a burst, or a train's spacing would be noise that no FIFO makes.
- **An uplink is one queue behind a mutex.** The lab's shaper threads share it so. In the simulator its senders are put in one group, so
  the lock is never contended and results still do not depend on threads.
- **The wire settles whole packets.** Before, the sender's and the receiver's counts were two lines, each rounded down. Their phases part after any loss, so a flow of one
  packet in 2 s would seem to lose a packet and find it again. Now the wire takes the sender's own whole packets and decides the fate of each.
- **Random arrivals are a rate drawn every 100 ms.** Noise added to the counts alone would be cheaper, but queues and per-flow meters would then
  disagree with the counts. Ten such flows at 95% load queue for tens of milliseconds, as M/D/1 says, where even ones do not.
- **A dark TCP flow falls nearly silent.** It used to go on at 1 Mbit/s, which handed the core evidence of a hole that real TCP does not give.
- **A start or stop of a flow ends no window**, and a node forgets flows that have left. 240,000 sessions would otherwise cut each window in four.

## What 1788d2f does on it
The faults seen on real daemons appear: a black hole draws its traffic back, a flow behind a throttled relay stays 28 ms late for good, and cross traffic, a
policer and a shared uplink each lose for minutes. Old scenarios move within their spread over seeds. Gbit lost, seeds 1 to 6:

| scenario | before | after |
|---|---|---|
| `herd-sessions` | 13.1, 1.8, 1.9, 5.4, 3.5, 4.5 | 7.2, 2.3, 2.2, 7.4, 6.1, 5.0 |
| `small-peak` | 0.9, 2.0, 2.7, 1.2, 1.0, 0.8 | 0.9, 1.7, 4.5, 0.9, 0.7, 0.8 |

## The model of the flow queue against the real one
Shares agree within 4%. The waits did not: the model gave every held flow 30 ms. Mean wait in the real queue, in ms, for equal flows of 500-byte packets at a pace of 8 Mbit/s:

| flows | load 1.05 | 1.2 | 1.5 | 2 | 4 |
|---|---|---|---|---|---|
| 1 | 30 | 30 | 30 | 30 | 30 |
| 8 | 25 | 26 | 27 | 28 | 29 |
| 16 | 47 | 74 | 23 | 25 | 28 |
| 40 | 25 | 48 | 66 | 75 | 69 |
| 300 | 91 | 94 | 50 | 53 | 72 |

A light flow's line runs dry between turns, so it never counts as standing and keeps the 100 ms that a burst is allowed. The model now gives such
flows 60 ms. That is the middle of a wide range, and no more.

## Wrong guesses
- Two tests of the queue first failed by far, and the model was right. Their probes came every 90 ms, a multiple of a packet's time. A backlog that never
  empties moves on a lattice, so they always met the same phase.
- A light flow lost 80% in the real queue and nothing in the model. It shared one of 1,024 lines with a heavy one. The model has no such collisions.
- Seeding each wire from the main random stream changed every seed's clocks and hashes, and one test of the old damping, which gives a large flow's place
  to small ones, then failed. Wires and arrivals now draw from streams of their own, so a seed still means what it did. That test's scenario exceeds its bound in 4 of 300 seeds,
  the same four before and after.

## Speed
With detours, on 8 threads of a machine whose load was three to four times its cores, `tidewell-sessions` took 273 s (461 s of user time) and `tidewell-day` 293 s (901 s).
With buckets, `tidewell-day` took 429 s (1,724 s). No quiet machine was timed. The main thread's profile is flat: the largest part that is the
simulator's own, the tracers, is 4%. A seed of the search takes 0.17 s, against 0.09 s before the new judge, the new core and the new draws.
