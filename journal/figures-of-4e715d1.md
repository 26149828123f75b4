# The figures of 4e715d1, and others that the manual carried

These stood on the performance page until it was cut to the benchmarks that are measured for each release. The seal's are later than 6485eab.

[The report](../docs/lab/report.md) defines each figure. `scenarios/` and `neap-lab generate` give networks of the same kinds as these.
Neap's figures are of 4e715d1, unless a section names a later commit. Those of forwarding are of 15cc5a1, which differs only where other people's traffic or bulk beside heavy UDP fills a tunnel.
The machines are VMs with 32 cores of an AMD EPYC, unless a section says otherwise. Each miss is in **bold**.

| scenario | network |
|---|---|
| `tidewell-*` | 900 nodes in 60 sites, 7,000 tunnels and 40,000 flows at a time: 13 Gbit/s when quiet or in churn, 127 at peak |
| `small-*` | 30 nodes, 100 tunnels and 1,000 flows |
| `*-sessions`, `*-heavy`, `*-day` | flows that come and go; more load than the peak; sessions that rise and fall, with a fault every few seconds |
| `*-faults`, `*-churn` | a cut, a crash, a pause, a stop, a dead site and 5% of tunnels cut, in turn; three overlapping faults a second |
| `*-skew` | each tunnel's directions differ by up to a quarter |
| `herd`, `herd-small` | 3 Gbit/s from 300 or 20 nodes loses its trunk, and five 1 Gbit/s tunnels remain |
| `funnel` | 96 nodes behind two gateways a site, and a surge towards one of them |
| `copies`, `replicas` | games beside bulk TCP |
| `ports` | 27 nodes whose long tunnels share a small port with other people, under lumpy sessions |

## Load, in the simulator

`neap-lab sim SCENARIO`, on four networks of each kind. Only the first was used in tuning. *Ideal* is an all-knowing greedy placement. Delay and control traffic are of the last minute.

| | p99 excess, ms | ideal | Gbit lost | calm after, s | control, kB/s a node |
|---|---|---|---|---|---|
| `tidewell-quiet` | 0.37 to 0.39 | 0 | 0 | 0 | 5.7 to 5.9 |
| `tidewell-peak` | 2.2, 2.6, 3.5, 2.3 | 1.4, 2.6, 4.4, 2.6 | 6.4 to 14 | 2.0 to 3.5 | 9.5 to 11 |
| `tidewell-sessions` | 2.2, **3.3, 4.5, 2.9** | 1.3, 2.6, 4.3, 2.6 | 7.6 to 15 | | 10 to 12 |
| `tidewell-day` | 5.4, **7.0, 7.3**, 5.1 | 4.1, 4.5, 6.8, 4.3 | 11 to 17 | | 20 to 23 |
| `tidewell-heavy` | 7.8, 8.2, 9.2, 7.7 | 8.6, 8.3, 10.0, 7.7 | 149 to 188 | **4.8 to 6.3** | 20 to 22 |
| `tidewell-skew` | **4.5, 6.6, 6.0, 7.1** | 5.8, 8.3, 9.4, 7.7 | 19 to 34 | 2.8 to 4.8 | 18 to 21 |
| `funnel` | 1.5, 4.1, 2.4, 8.7 | 2.6, 2.9, 3.2, 9.1 | 0.5 to 2.7 | 0.6 to 0.7 | 3.3 to 7.5 |
| `funnel-sessions` | 5.7, 8.3, 4.9, 12.3 | 3.6, 2.9, 2.4, 9.4 | 0.6 to 4.0 | | 4.6 to 11 |
| `herd` | 9.0 to 9.2 | 9.1 to 9.2 | 1.5 to 4.7 | 1.2 to 2.6 | 6.4 to 9.4 |

The missed aims are a p99 of 2.5 ms with sessions, 5.5 over a day and 4 with skew, and calm within 4 s under the heavy load. `herd-sessions` has up to **0.34%** of slow flow-seconds, against 0.1%.
Every verdict is kept, except that a day has **1**, 0, 0 and 0 flaps, and **1, 3, 7** and **3** of its flows fail `no_herding`.

`copies` delivers 440 Mbit/s of bulk and `replicas` 558, and the games' p99 excess is under 1.5 ms.

On `ports` the p99 excess from 30 s on is 18, 2, 15 and 11 ms, where 723cb1e has 44, 4, 58 and 28. But the first network has **4** flaps, and the last **1** flow that fails `no_herding`.
Over 24 networks that were not used in tuning, the mean is 18 ms against 33, and the loss is a quarter less. **9** of those break a verdict, against 8.

Time and memory grow with the square of the nodes, since every node keeps an entry for every other.

## Trouble that ends, in the simulator

The trouble lasts 10 s. Each scenario ran on 28 networks, of which 27 were not used in tuning. The figures in brackets are of 723cb1e, in its own simulator. The aim for peak control traffic is 250 kB/s a node.

| networks | not calm within 10 s | with a flap | over 250 kB/s | Gbit lost, mean |
|---|---|---|---|---|
| `site-uplinks`: the sites' uplinks pass 60% of their load | **3** (25) | 0 (21) | **5** (28) | 0.67 (0.83) |
| `jitter-spell` | 0 (0) | 0 (0) | 0 (28) | 0.002 (0.12) |
| `loss-spell` | 0 (0) | **1** (0) | 0 (2) | **0.61** (0.56) |

In all, **2** networks of `site-uplinks` and **3** of `loss-spell` break a verdict.
On `varying-line`, TCP gets 124 to 128 Mbit/s, which is 88 to 91% of what the bare line gives it. The games beside it wait 13 ms on average against 94, and 100 ms at p99 in both cases.
`tidewell-faults` peaks at 171 to 241 kB/s after its first 10 s, and at up to 1,020 before.

## Faults, in the simulator

Outage in seconds, over the flows that were hit, on the same four networks. The aims are 0.1 at p50, and 0.25 at p99 for `tidewell-faults`.

| | p50 | p99 | worst | flaps |
|---|---|---|---|---|
| `tidewell-faults` | 0.07 to 0.10 | **0.26, 0.28, 0.30, 0.33** | 0.58 | 0, **1**, 0, 0 |
| `tidewell-churn` | 0.07 | 0.28, 0.30, 0.84, 0.42 | 1.7 | 0, **4, 31**, 0 |

Those flaps were in the tables, and moved no traffic. On the last two networks of `tidewell-faults`, **2** and **4** flows fail `no_herding`. In its last minute, with 350 tunnels cut, p99 excess is 3.1 to 6.4 ms.

## Real daemons

`neap-lab run SCENARIO --scale S` for the scenario's whole length, with [cores kept awake](../docs/lab/lab.md#the-reports-run-section). A run is *invalid* if the lab's own tunnels were late.

| scenario, scale and cores | result |
|---|---|
| `herd-small`, full rate, 8,900-byte packets, 32 | Three runs were calm 2.4, 1.6 and 1.4 s after the cut, with no flap and no later loss. **Before the cut, the one gateway lost up to 9% in some seconds**, which broke `no_herding` in one run. The daemons waited for a core 2% of the time |
| `herd-sessions`, 0.1, 8 | 0.18 Gbit lost, and a last minute's p99 excess of 12 ms. `--daemon babeld-fast`, on another VM, lost 28 Gbit and had 115 ms |
| `small-faults`, 0.02, 8 | Three runs kept every promise. Outage p50 0.09 to 0.10 s, and p99 **0.52 to 0.55** against an aim of 0.4. The tail is idle tunnels to a node that has crashed. The daemons waited 7 to 10% of the time |
| `small-skew`, 0.1, 8 | p99 excess 2.0 ms |
| `funnel-sessions`, 0.015, 12 | **Invalid, and collapsed**: too few cores for the lab and the daemons, and two thirds lost |
| `copies`; `replicas`; 6 each | **Invalid.** 304; 415 Mbit/s of TCP payload with no flap, and the games' p99 at **69; 107** ms, with the lab itself 26; 66 ms late |

## Against earlier versions

Real daemons on a VM with 32 cores, in turn with 4e715d1, three times each. Sessions at peak are `herd-sessions` at a scale of 0.1 for 100 s, on 20 cores.
A failure at peak is `small-faults` at 0.02 for 130 s, with two cuts and a crash, on the other 12. The p99 excess is from 30 s on.

| all runs valid, with [cores kept awake](../docs/lab/lab.md#the-reports-run-section) | 4e715d1 | f282650, the first working version |
|---|---|---|
| sessions: Gbit lost | 0.22, 0.13, 0.16 | 2.6, 1.3, 1.6 |
| sessions: p99 excess, ms | 18, 18, 23 | 108, 106, 109 |
| failure: Gbit lost | 0.009 each time | 0.015, 0.016, 0.015 |
| failure: p99 excess, ms | 5.6, 4.5, 4.1 | 9.2, 4.2, 4.2 |
| failure: outage p50, s | 0.09, 0.09, 0.08 | 0.23, 0.24, 0.23 |
| failure: outage p99, s; the aim is 0.4 | **0.53, 0.54, 0.64** | 0.66, 0.66, 0.59 |
| flaps in sessions; in the failure | 0; 0 | 49, 4, 5; 1, 2, 0 |
| runs that kept every promise | 6 of 6 | 0 of 6, though the lab may misread its older log |

The comparison with 723cb1e ran on another VM, with the failure ending at 116 s. It shows a third less loss in the herd, but **a longer outage there**, and no other gain.
[The journal](a-full-machine.md#against-earlier-versions) also has an earlier series on a busy host, in which every run was invalid.

| all runs valid | 4e715d1 | 723cb1e |
|---|---|---|
| sessions: Gbit lost | 0.17, 0.26, 0.12 | 0.25, 0.37, 0.26 |
| sessions: p99 excess, ms | 15, 22, **57** | 17, 41, 10 |
| sessions: outage p99, s | **0.95, 0.94, 0.90** | 0.15, 0.27, 0.26 |
| failure: Gbit lost | 0.009 to 0.010 | 0.009 to 0.010 |
| failure: outage p99, s | **0.67, 0.55, 0.55** | 0.70, 0.54, 0.72 |
| flaps | 0 | 0 |
| runs that kept every promise | 6 of 6 | 6 of 6 |

## Every promise, on sixteen daemons

A model that had not written the code checked a record of every packet of 51ea277 with a checker of its own, which caught a planted breach of each kind. The workload and limits were fixed beforehand.
Each run has 16 daemons on 8 cores, 18 encrypted and 16 plain tunnels, and 9.3 million packets in 291 UDP flows, some of them bundled and some needing detours.
Its 7.5 minutes hold a rolling upgrade from 0d14617, a quiet stretch, six orderly restarts, two minutes of drains, kills, pauses, cuts, losses and a partition, and a second quiet stretch. Four hosts are busy from the faults on.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| loop freedom, safe restart, integrity, order, secrecy | held | held | held |
| repair: the longest wait, s | 2.2 | 2.0 | 2.0 |
| flaps, swings and lost packets in the quiet stretches | 0 | 0 | 0 |
| Locality: flows slow for 70 s, all on their direct tunnel inside a site | **2** | 0 | **1** |
| the same with 4 ms allowed for each busy host | 0 | 0 | 0 |
| a node's own packets lost in its restart, of 44,000 | 0 | 0 | **2** |
| heavy flows' loss in the upgrade | 2.2% | 2.0% | 1.8% |
| lost among the faults, between nodes that were joined | 1.0% | 0.4% | 1.2% |

## Separate machines

[`neap-witness`](../docs/lab/witness.md) on 16 VMs at four sites, with 2 cores and one encrypted daemon each. Each of three runs of 4e715d1 lasts 9 minutes and sends 3.3 million packets, beside TCP and 360 sessions.
Tunnels of 8 and 10 Mbit/s overflow. An upgrade from 723cb1e is followed by a quiet stretch, three minutes of kills, pauses, partitions and a power loss, and a second quiet stretch. Four hosts are busy from the faults on.
The VMs' speeds vary, and their virtual network uses their cores. [The journal](independent-check.md#sixteen-machines-with-busy-hosts) has the set-up and the causes.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| loop freedom, where tunnels had no [bundles](../docs/wire/encryption.md#bundles) | held | held | held |
| safe restart, integrity, order, secrecy | held | held | held |
| repair: the longest wait, s | 1.0 | 3.4 | 2.3 |
| flaps in the quiet stretches | 0 | 0 | 0 |
| flaps charged among the faults and sessions | **1** | 0 | **4** |
| Locality: flows slow for 70 s, of 281 | **2** | **3** | **3** |
| the same without the allowance for busy hosts | **4** | **5** | **4** |
| no herding: heavy flows stuck, of 41 | **12** | **15** | **8** |
| the same without the 10 s after each event | 0 | **8** | 0 |
| lost in the quiet stretches, of 1.6 million | 13 | **5,275** | 53 |
| lost among the faults, between nodes that were joined | 2.0% | 1.2% | 1.5% |
| lost in the minute of the upgrade | 5.0% | 3.5% | 4.3% |
| a node's own packets lost in a [restart](../docs/guide/operating.md#restarts) | **293** of 3,485 | 0 of 1,117 | **1,015** of 4,656 |

A tenth of the tracers' steps crossed tunnels with bundles, where the witness cannot judge loop freedom. Given those too, it reports 59, 248 and 165 loops, as it takes bundles for tracers.

Each slow flow ran inside a site and had a busy end, and took 3 to 12 ms beside a path of 1 ms. The restarts lost packets of flows that needed a detour.

## The seal

The processor time that [the seal](../docs/reference/seal.md) adds to sending one small datagram, which takes about 3 µs without it. These are medians of nine alternating rounds, in µs for IPv4 and IPv6,
on one core of a heavily loaded machine. Single rounds were up to 0.8 µs off. `taskset -c 0 cargo bench -p neap --bench seal` measures them.

| packet | 900 prefixes of each version | 20,000 |
|---|---|---|
| into the TUN device | 0.20, 0.25 | 0.16, 0.23 |
| a tunnel's datagram | 0.27, 0.33 | 0.25, 0.37 |
| nothing of the overlay's | 0.77, 0.92 | 1.0, 1.3 |
| to a sealed LAN of the host's | 1.6, 1.8 | 1.9, 1.9 |
| to a sealed network behind a router | 1.6, 2.0 | 2.0, 2.2 |
| to a LAN that no daemon has seen | 2.6, 3.4 | 2.5, 3.2 |

## Later than 6485eab

Severe breaches among the 20,000 seeds from 9,600,000 on, at 7e11521:

| networks | swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|
| now | **12** | **18** | **5** | **6** | **244** |
| 0.3.0 | 13 | 33 | 2 | 6 | 259 |

`scripts/bench-fleet`:

| one run each, of an earlier build | result |
|---|---|
| `probed`: the same with the heavy budget of probes, 100 s | 0.18% lost. **Repair, bounded flapping and Locality break**: after the site's return, flows wait for up to 27 s |
| `busy`: 900 daemons beside 64 busy loops for 15 s, 65 s | no flap and no loss |
| `quiet`: 900 daemons, 100 s | no flap. Converged after **13.3 s**, a p99 excess of **5.0 ms**, 1.51% of a core each, and **4 slow flows**. 0.3.0 had 10.9 s, 3.8 ms, 1.41% and 1 |

A hub's own traffic, beside what it relays, by [the forwarding benchmark](forwarding-benchmark.md):

| thousands a second | | Neap | 0.3.0 | wireguard-go | Nebula | kernel |
|---|---|---|---|---|---|---|
| 64 neighbours, one core, IPv4 | relay | 215 (141-275) | 102 (81-147) | 30 (29-30) | 36 (33-42) | 502 (378-590) |
| | ingress | 212 (204-264) | 180 (172-204) | 65 (53-99) | 84 (82-95) | |
| | egress | 153 (122-163) | 146 (140-160) | 33 (29-57) | 68 (66-82) | |
| 300, one core, IPv6 | relay | **61** (50-85) | 52 (49-84) | | | 502\* |
| | ingress | **88** (60-129) | 98 (71-119) | | | |
| | egress | **70** (56-105) | 78 (70-113) | | | |
| 300, four cores, IPv4 | relay | 362 (200-436) | 226 (129-230) | 70\* | 119\* | 1,055\* |
| | ingress | 308 (252-368) | 206 (150-224) | | | |
| | egress | **318** (285-373) | 360 (291-385) | | | |

One flow:

| | Neap | 0.3.0 | wireguard-go | Nebula |
|---|---|---|---|---|
| relayed BBR, Gbit/s | **6.4** (6.2-6.8) | 6.0 (5.7-7.1) | 2.8 (2.5-2.9) | 0.6 (0.6-0.7) |
| relayed CUBIC, Gbit/s | **9.9** (8.2-10.9) | 8.6 (7.1-9.7) | 3.3 (2.6-3.3) | 0.5 (0.4-0.6) |
| the same for each busy core | 1.10 (0.97-1.15) | 0.71 (0.66-0.82) | 0.40 (0.36-0.42) | 0.11 (0.11-0.14) |
| p99 round trip, ms, idle | 0.57 (0.50-0.67) | 0.56 (0.52-0.82) | 1.0 (0.9-1.1) | 1.4 (0.6-1.5) |
| beside BBR | 0.6 (0.5-1.0) | 1.9 (0.6-2.9) | 6.7 (6.3-7.6) | 10.5 (8.4-13) |
| UDP of 1,200 bytes into the next host, thousands a second | **262** (233-278) | 272 (264-279) | 344 (254-352) | 92 (85-96) |
| of which its firewall saw singly | all | all | none | all |
