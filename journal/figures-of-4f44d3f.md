# The figures of the first detours

What the manual said before [shedding was mended](negotiation.md), [suspect links](suspect-links.md) and [capacity on first asking](capacity-on-first-asking.md). Misses are in bold.

## Load, in the simulator

`neap-lab sim SCENARIO`, on four networks of each kind. The first was used in tuning throughout, and the others now and then. *Ideal* is an all-knowing greedy placement.
Most of the simulated figures are of commit 4f44d3f. There the third `tidewell-churn` broke Safe restart, and its first 52 s no longer do.

| | p99 excess, ms | ideal | Gbit lost in the run | calm after, s | control, kB/s a node |
|---|---|---|---|---|---|
| `tidewell-quiet` | **1.2, 1.1, 1.0, 1.2** | 0 | 0 | 0 | 8.8 to 8.9 |
| `tidewell-peak` | 1.6, 2.5, 2.6, 1.4 | 1.4, 2.3, 2.7, 1.0 | 18, 18, 14, 11 | 4.6, 3.0, 4.1, 3.1 | 10.0 to 10.7 |
| `tidewell-sessions` | 1.8, **2.9, 3.2**, 1.6 | 1.3, 2.2, 2.6, 1.1 | 18, 18, 14, 10 | | **12.4, 12.2**, 11.6, 11.7 |
| `tidewell-day` | 4.8, **6.4, 6.5**, 4.9 | 4.1, 5.1, 5.4, 3.9 | 25, 18, 13, 16 | | 16.1 to 18.6 |
| `tidewell-heavy` | 7.4, 9.5, 9.1, 7.4 | 8.7, 10.7, 10.0, 7.6 | 214, 200, 171, 172 | **5.2, 5.2, 4.9, 5.1** | 14.4 to 16.2 |
| `tidewell-skew` | **4.6, 8.0**, 3.9, **4.6** | 5.8, 9.6, 4.4, 6.3 | 46, 48, 34, 42 | 5.0, 5.1, 5.9, 4.6 | 18.8 to 20.8 |
| `small-skew` | 0.5, 0.5, 0.6, 0.4 | 0 | 0 | 0 | 4.4 to 5.0 |
| `funnel` | 1.6, 4.0, 1.1, 9.2 | 2.7, 4.3, 0, 9.3 | 0.8, 4.3, 0.4, 3.6 | 0.8, 1.5, 0.9, 1.0 | |
| `funnel-sessions` | 5.0, 8.4, 3.0, 18.4 | 3.6, 4.9, 0.4, 9.2 | 1.0, 7.0, 1.0, 5.8 | | |
| `herd` | 9.1 to 9.2 | 9.1 | 4.0, 2.9, 2.4, 2.1 | **4.5**, 2.0, 2.0, 1.5 | |
| `herd-sessions` | 9.0 to 9.2 | 9.1 | 2.7, 1.8, 2.3, 2.2 | | |

The aims that are missed: a p99 of 0.6 ms when quiet, 2.5 with sessions, 5.5 over a day and 4 with skew; 12 kB/s with sessions; calm within 4 s when heavy, and 2.5 s in the herd.
In `herd-sessions`, **0.35%** of flow-seconds are slow where the aim is 0.1%. That is the second in which the cut is found and its herd shed.

Fixed flows lose nothing in the last minute, and sessions under 0.004%. Every verdict is kept, except in `tidewell-day`: there **3, 25, 4 and 3** flows, of about 180,000,
fail `no_herding`. Each meets three short overflows within a minute.

`copies` delivers 437 to 440 Mbit/s of bulk and `replicas` 553 to 558, with the games' p99 excess at 0.2 ms or less. Beside a policer, cross traffic, a shared uplink or a ramp of load,
nothing is lost from 30 s on in half an hour.

## Faults, in the simulator

Outage in seconds, over the flows that were hit, on the same four networks.

| | p50 | p99 | worst | flaps | stuck flows |
|---|---|---|---|---|---|
| `tidewell-faults` | 0.23 to 0.24 | 0.37, 0.59, 0.47, 0.46 | 0.65 to 0.72 | 0, **4, 2**, 0 | 0, **1, 8**, 0 |
| `tidewell-churn` | 0.23 | 0.43, 0.95, 0.82, 0.52 | 0.62 to 1.72 | 0 | 0 |

In the last minute of `tidewell-faults`, which includes a cut of 350 tunnels, p99 excess is 2.7, 5.1, 6.4 and 4.3 ms.

## Random networks

`neap-lab search --seeds 100000..200000` draws small networks with overloads, crowds of large flows, policers, holes and storms of faults. Those seeds were not used in tuning.
The aim is no failure, and it is **missed**: 6,008 of 99,500 schedules fail, some in more than one way. The other 500 were not counted, as the judge does not finish seed 188808.

| loop freedom | safe restart | repair | bounded flapping | locality | no herding |
|---|---|---|---|---|---|
| 0 | 0 | **152** | **2,070** | **496** | **3,887** |

Most flaps come from a node that wrongly takes new flows, or a fall of capacity, for an excuse. [The journal](hold-and-excuses.md) has the causes.
The tests run seeds 0 to 99, and except four of them by name.

## Real daemons

`neap-lab run SCENARIO --scale S`, with idle cores kept awake through `/dev/cpu_dma_latency`. Loss is from 30 s on. Every verdict was kept in these runs.
[The journal](detours-on-real-daemons.md) lists all runs and their builds, with the invalid and failed ones.

| scenario, and scale | Neap | babeld-fast |
|---|---|---|
| `herd-sessions`, 0.1: Gbit lost; p99 excess | 0.28; 11 ms | 28; 115 ms |
| `funnel-sessions`, 0.01: loss; p99 excess | 0.004%; 15 ms | at 0.015: 0.11%; 83 ms |
| `herd-small`, 0.1, beside four busy processes: calm after | 2.5, 1.8, 1.5 s | |
| `herd-small`, 0.2: calm after | 2.0, 1.3, 2.3 s | |
| `shared-uplink`, `cross-traffic`, `ramp`: loss in three runs each, and in half an hour | 0 | |
| `policer`: the same | 0.009 to 0.010%; 0.014% | |
| `port-flood`: the other sender's loss | about 0.1% | |
| `copies`: TCP payload; the games' p99 | 385 Mbit/s; 5.2 ms | |
| `replicas`: the same | 483 Mbit/s; 8.8 ms | |
| `small-faults`, 0.02: outage p50; p99 | 0.24; 0.58 s | |
| `small-churn`, 0.1: the same | 0.32; 2.7 s | |
| a hole for data or large packets, plain or encrypted: dark for | 0.5 to 0.6 s | |

At a scale of 0.015, `funnel-sessions` leaves daemons short of processor time, and **broke promises** in all four runs. One of three half hours of `cross-traffic` had **3 flaps**.
Eight cores cannot play the herd above a fifth of its rate.
