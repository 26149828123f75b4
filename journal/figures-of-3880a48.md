# The figures before the last changes to capacity

These stood in the manual until it was rewritten for one build. Each names the build that it was measured on. The four networks were other than those of today's manual.

## Load, in the simulator

`neap-lab sim SCENARIO` at 3880a48, on four networks of each kind. *Ideal* is an all-knowing greedy placement. Delay and control traffic are of the last minute.

| | p99 excess, ms | ideal | Gbit lost | calm after, s | control, kB/s a node |
|---|---|---|---|---|---|
| `tidewell-peak` | 2.2, 1.1, 2.7, 1.7 | 1.4, 0.2, 3.2, 1.6 | 2.3 to 9.8 | 1.6 to 4.9 | 7.8 to 10 |
| `tidewell-sessions` | 2.4, 1.0, **3.6**, 1.9 | 1.3, 0.3, 3.1, 1.5 | 3.0 to 12 | | 8.8 to 11 |
| `tidewell-day` | 5.3, 4.4, **7.1**, 3.9 | 4.1, 2.7, 5.5, 2.7 | 14 to 21 | | 19 to 24 |
| `funnel` | 1.3, 3.9, 5.3, 4.9 | 2.6, 1.7, 5.2, 3.6 | 0.4 to 0.6 | 0.5 to 0.8 | 3.3 to 6.9 |
| `funnel-sessions` | 4.8, 9.0, 7.0, 7.2 | 3.6, 3.0, 5.3, 4.1 | 0.6 to 0.9 | | 4.9 to 7.2 |
| `herd` | 9.1 to 9.2 | 9.2 | 1.3 to 3.2 | 1.2 to 2.1 | 6.9 to 9.3 |

The missed aims are a p99 of 2.5 ms with sessions and 5.5 over a day. `herd-sessions` has up to **0.34%** of slow flow-seconds, against 0.1%.
Every verdict is kept, except that a day has **2**, 0, **1** and 0 flaps, and **1**, 0, **21** and **13** of its flows fail `no_herding`.

`copies` delivers 440 Mbit/s of bulk and `replicas` 558, and the games' p99 excess is under 2.5 ms.

These were last measured at 7d8c154, before the present [model of a link](../docs/design/pacing.md#the-model):

| | p99 excess, ms | ideal | Gbit lost | calm after, s | control, kB/s a node |
|---|---|---|---|---|---|
| `tidewell-quiet` | 0.38 to 0.40 | 0 | 0 | 0 | 5.7 to 5.9 |
| `tidewell-heavy` | 7.6, 9.6, 6.2, 5.8 | 8.7, 10.0, 7.0, 6.0 | 84 to 169 | **4.5, 4.3**, 3.5, **4.8**, against 4 | 12 to 13 |
| `tidewell-skew` | **4.3, 6.5, 5.4, 5.9**, against 4 | 5.8, 7.9, 6.2, 6.8 | 22 to 30 | 3.1 to 5.1 | 17 to 18 |

There, 5,000 nodes kept every verdict with sessions and a dead site. That took **25 times** the memory of 1,000 and **17 times** the time, since every node has a route to every other.

## Trouble that ends, in the simulator

The build and the four networks are the same. In the first three scenarios the trouble lasts 10 s, and none has a flap. The aim for peak control traffic is 250 kB/s a node.

| | calm after, s | Gbit lost | peak control, kB/s a node |
|---|---|---|---|
| `site-uplinks`: the sites' uplinks pass 60% of their load | 1.7 to 5.6 | 0.6 to 0.8 | 56, 131, **541**, 134 |
| `jitter-spell` | 0 | 0 | 54 to 55 |
| `loss-spell` | 0 | 0.6 to 1.0, **an eighth more** than 723cb1e's core | 75 to 89 |

On one network of `loss-spell`, **2** flows break Locality. On `varying-line`, TCP gets 129 to 155 Mbit/s. `tidewell-faults` peaks at 172 kB/s after its first 10 s, and at 1,020 in its first second.

## Faults, in the simulator

Outage in seconds, over the flows that were hit, with the same build and networks. The aims are 0.1 at p50 and 0.3 at p99.

| | p50 | p99 | worst | flaps |
|---|---|---|---|---|
| `tidewell-faults` | 0.07 to 0.09 | 0.26, **0.49, 0.48, 0.31** | 0.66 | 0 |
| `tidewell-churn` | 0.07 | 0.30, **0.87, 0.81, 1.0** | 1.9 | **2, 5**, 0, **4** |

In the last minute of `tidewell-faults`, with 350 tunnels cut, p99 excess is 3.1 to 6.9 ms.

## Random networks

`neap-lab search` draws small networks with overloads, policers, holes and storms of faults. `--family hosts` adds restless lines and hosts that are short of time. The aim is no failure, and it is **missed**.
The table counts the seeds that fail in each way at 7921fe4, from seed 3,000,000 on. None of them had been used in tuning.

| seeds | any | loop freedom | safe restart | repair | bounded flapping | locality | no herding |
|---|---|---|---|---|---|---|---|
| 100,002 | **3,916** | 0 | 0 | **52** | **595** | **611** | **2,901** |
| 4,200 with hosts | **692** | 0 | 0 | **16** | **341** | **36** | **401** |

| [severe](../docs/lab/report.md) | swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|
| 100,002 | **99** | **214** | **23** | **46** | **1,392** |
| 4,200 with hosts | **104** | **200** | **7** | **2** | **324** |

[The journal](one-move.md#what-is-left) has the causes.
The tests run 1,000 other seeds. They allow no loop or unsafe restart, and bound the rate of each other failure.

## Real daemons

`neap-lab run SCENARIO --scale S`, on several recent builds. The journal lists [every](real-rates-and-size.md) [run](detours-on-real-daemons.md). A run is *invalid* if the lab's own tunnels were late.

| scenario, and scale | result |
|---|---|
| `herd-sessions`, 0.1 | 0.28 Gbit lost, p99 excess 11 ms; babeld-fast 28 Gbit, 115 ms. Two invalid runs on busy hosts had **94 ms**, and **1,278 flaps** |
| `herd-small`, full rate, 8,900-byte packets | calm in 1.2 to 2.6 s in six valid runs of 42 s; **five runs of 300 s collapsed** |
| `funnel-sessions`, 0.015 | p99 34 to 39 ms; babeld-fast 106. **Each run had flaps or a stuck flow** |
| `funnel-sessions`, 0.01, 200-byte packets, busy hosts | **collapsed in all five runs**, all invalid |
| `shared-uplink`, `cross-traffic`, `ramp`; `policer` | half an hour loses 0; 0.007% |
| `copies`; `replicas` | 385; 483 Mbit/s of TCP payload, with the games' p99 at 5.2; 8.8 ms |
| `small-faults`, 0.02 | outage p50 0.11 s, p99 **0.67** against an aim of 0.4 |
| `small-skew` | p99 **9.2, 6.3**, 2.6 and **8.8** ms, against 4 |
| a hole for data or large packets | dark for 0.5 to 0.6 s |
| 900 daemons on 16 to 33 VMs | **no valid run in nine**; all broke promises, though never loop freedom or safe restart |
| 900 idle daemons on 32 cores, invalid | 5.6 kB/s and **0.76%** of a core each; with traffic **they collapsed** |

A machine that is overloaded can stay so, because the padding of probes has no bound for a whole node.
