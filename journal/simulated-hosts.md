# Hosts and restless lines in the simulator

**Problem.** Real daemons collapsed where simulated ones were calm. 300 quiet daemons on 8 cores moved flows 17,000 to 31,000 times a minute, with 175 to 6,900 flaps,
and about 200 times with the host's delay out of the cost. The simulator could not show that: its hosts had endless CPU. It also flattered a line whose rate varies.
Its TCP adapted in the same tick, and it looked at delay twice a second.

All figures below are with the core of 723cb1e, and are single runs unless a range is given.

## TCP, and spikes of delay
TCP keeps its old aim, an equal share that keeps the queue full, but now learns of it one round trip late. We considered a model of Cubic's window and did not build it.
It would slow bulk flows on every long or lossy tunnel, and so change what each existing scenario means.

The cost of that choice shows at a policer. This TCP overshoots by only 0.2%, which the core does not take for a limit. So behind a large bucket or a policed limit
of packets, Neap and the bare line gave exactly the same, and those scenarios prove little of real TCP.

Sampling every flow at each tick would be fifty times the work. Instead a sample ends early when the flow's delay has moved. On one core, `small-peak` took 2.1 s against 2.4 before, and `herd-small` 1.8 against 1.9.
`tidewell-peak` took 122 s against 107 on four threads of a busy machine, with the same figures. `replicas` took 0.7 s against 0.2: the core pads more in that run, and the model of TCP is 2% of its profile.

| `varying-line` | TCP, Mbit/s | games' p99 excess, ms |
|---|---|---|
| before | 53 | 100 |
| now | 67 | 100 |
| the bare line | 142 | 100 |

The law `bare` first kept Neap's own costs. On a stage that all tunnels share, it then moved routes for loss and took up to 120 s to calm. Following the link's base round trip was no better, and never calmed.
It now routes by the least round trip ever seen, and is calm at once.

## What the judge knows of a restless line
A swinging rate is given by its least value, so the judge finds room only where there always is some, and needs no new input. Bursts of loss reach control packets and counters,
but a flow's reported loss stays at the mean. Otherwise the judge would count each burst as a dark flow, or as loss in a queue.

## Hosts
Each daemon has two threads, as the loop runs through both: a control packet waits for the forwarding thread, which measures that wait, and the news of it costs the control thread time.
Data is a fluid, but it must cost wake-ups, which are most of [the cost of a hop](cost-of-a-hop.md). So it wakes the forwarding thread at random times, as packets that are only counted.

One queue for all cores would give waits far below those measured, so each core has its own.

**A collapse for the wrong reason.** At first no core took work from another. 300 daemons then collapsed as hoped, with 14,000 moves and 13,000 flaps in 30 s, but used only 3.9 of their 6 cores.
We take it that a core with a long queue had longer turns, and so kept every thread that landed on it. Once an idle core relieved long queues, the same scenario was calm.
It also had too many cores: the lab's shapers and senders take 26 of each hop's 90 µs, and the daemons 53. So 8 real cores are played as 5.

### Calibration
The costs of a wake-up and of a packet come from [the cost of a hop](cost-of-a-hop.md) and [the roofline](roofline.md). A hop on a crowded machine costs about twice that, so those are played at `speed` 0.5.
The cost of a route in a packet was fitted to the time that 900 daemons take to converge, on 24 simulated cores. That is 25 to 35 s on a real machine of 32. The other costs of the control thread are guesses.

| a route costs, µs | 900 converge in, s | 300 quiet daemons: moves in the last minute; flaps |
|---|---|---|
| 1 | 8 | 11,405; 0 |
| 1.75 | 15 | 11,261; 0 |
| **2** | 21 | 12,114; 513 |
| 2.5 | not in 60 | 13,228; 5,325, in 70 s |

The quiet networks are of the `tidewell` kind, with 44 flows a node, each at a hundredth of its rate in packets of 1,200 bytes, and at least one in 2 s. Runs last 90 s.

| | real | simulated |
|---|---|---|
| a lone hop; one of 100,000 a second, µs | 34 to 42; 5.4 at the roofline | 40; 5, as set |
| 90 daemons' first 15 s: a daemon's share of a core; moves; control, kB/s | 2.19%; 1,710; 20 | 2.15%; 1,919; 16 |
| 225 on 8 cores, with traffic: p99 excess, ms | 3 to 5 | 1.7 |
| 300 on 8 cores: moves in a minute; flaps | 17,000 to 31,000; 175 to 6,900 | three networks: 10,600 to 12,100; 0, 0 and 513 |
| the same with the host's delay out of the cost | about 200; 0 | 2 to 8; 0 |

The 90 real daemons had a busy machine of 32 cores, and their run was invalid for its shaper's lateness. The simulated ones had 3 cores.

All three simulated networks of 300 broke Bounded flapping, and stayed at a p99 excess of 210 to 220 ms. With the host's delay out of the cost they had 10 to 14 ms.
So the loop is there, but **milder than the real one**. On 4 cores the first network had 15,398 moves and 38,313 flaps, against 1 and none.

`neap-lab generate provider --nodes 90 --cores 1 --load 0.01 --duration 90` shows the same in a few seconds: 17,286 flaps, against none.

## The family `hosts`
Of the seeds from 1,000 to 3,000, 539 fail. None has a loop, an unsafe restart or a panic.

| repair | bounded flapping | locality | no herding | severe: swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|---|---|---|
| 12 | 449 | 7 | 180 | 305 | 350 | 5 | 0 | 114 |

We have not sorted these into the avoidable and the rest. The judge knows nothing of a host's load, so a flow on a crowded one may be called slow or stuck beside a path that would be no better.
Bursts of loss first lasted up to 200 ms on average. The longest were then cuts in all but name, which no event excused, so they are now kept to 40.
