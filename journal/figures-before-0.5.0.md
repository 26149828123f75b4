# The figures before 0.5.0 was timed

This was the manual's page of figures until [the release's runs](figures-of-0.5.0.md). Its figures are of 0.4.0, and of builds on the way to 0.5.0.

Each missed aim is in **bold**. [The report](../docs/lab/report.md) defines the figures: *excess* is delay beyond that of the best path in an empty network.
The machines are VMs with 32 cores of an AMD EPYC. The figures are of [one build of 0.4.0](figures-of-0.4.0.md), beside 0.3.0. Those of random networks and a thousand daemons are of [later builds](figures-beside-0.4.0.md), which relay about 2% fewer packets.

## 900 nodes, simulated

One run of `neap-lab sim SCENARIO` on each of two networks that were not used in tuning. They have 60 sites, 7,000 tunnels and 40,000 flows, and kept every promise.
[`neap-lab generate`](../docs/lab/scenarios.md#generating-scenarios) makes such networks.

| 0.4.0; 0.3.0 | p99 excess from 30 s on, ms | an ideal placement's | Gbit lost | outage p99, s | longest outage, s |
|---|---|---|---|---|---|
| sessions at peak | 6.5; 6.1 | 3.4 | 2.8; 8.5 | | |
| cuts, crashes and a dead site | 6.0; 6.6 | 2.9 | 12; 22 | **0.31**; 0.31 | 2.5; 0.5 |

The aim for the outage's p99 is 0.25 s.

## 5,000 nodes, simulated

One run of `neap-lab sim`, on a network that was not used in tuning: 300 sites, 27,400 tunnels, and 250,000 flows that start at once. Its servers may relay, so none is a [leaf](../docs/guide/leaves.md).
In 180 s a gateway crashes, 250 servers restart, and the largest site dies and returns. It takes 2.6 hours of processor time. Loop freedom, safe restart, Repair and Locality held.
The start loses over 1% for 5 s, and its last overload is shed after 18 s. [The journal](crowds-and-marks.md#five-thousand-nodes) has the build, and what is known of each miss.

| | result | aim |
|---|---|---|
| last minute's p99 excess, ms | 4.2 | within 2 of the ideal, 2.9 |
| lost from 30 s on, % | **0.10** | 0.05 |
| outage p99, s | **0.55** | 0.5 |
| most control traffic, kB/s a node | **1,010** | 250 |
| flaps; slow flows; stuck flows | **5**; 0; **5** | none |
| memory, GB | **30** | 24 |

## Ten thousand routes on one trunk

Each of 71 leaves sends to each of 71 far ones and back, which offers a trunk of 140 ms four times its 1 Gbit/s. A wide trunk is 3 ms longer. In `neap-lab sim` that loses 18 Gbit in a little over 3 s, on each of three seeds, and 17 to 18 on two if the flows begin long after the start. No route flaps.
The test `ten_thousand_routes_leave_a_long_trunk_and_keep_their_detours_until_those_fail` builds that network.

## Random networks

`neap-lab search --family faults --seeds 15100000..15120001` draws 20,000 small networks with overloads, policers and storms of faults. None was used in tuning. The aim is that none fails.

| networks that break | any | loop freedom | safe restart | repair | bounded flapping | locality | no herding |
|---|---|---|---|---|---|---|---|
| this version | **608** | 0 | 0 | **3** | **66** | **91** | **495** |
| 0.4.0 | 668 | 0 | 0 | 8 | 83 | 117 | 515 |

## Sessions and a failure at peak

Real daemons of 0.4.0 and 0.3.0 ran in turn, by `neap-lab run SCENARIO --scale S --duration D --neap BUILD`, with [cores kept awake](../docs/lab/lab.md#invalid-runs).
In *sessions*, 3 Gbit/s among 34 nodes loses its trunk, and five tunnels of 1 Gbit/s remain: 100 s at a scale of 0.1 on 20 cores.
In *failure*, 30 nodes with 1,000 flows meet two cuts and a crash: 130 s at 0.02 on 12 cores. Neither build broke a promise. A star marks an invalid run.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| sessions: Gbit lost | 0.25\*, 0.22, 0.16 | 0.26, 0.11, 0.13 |
| p99 excess from 30 s on, ms | 45\*, 25, 18 | 24, 21, 16 |
| outage p99, s (aim: 0.4) | 0.35\*, 0.14, 0.26 | 0.26, 0.91, 0.91 |
| failure: Gbit lost | 0.020, 0.010, 0.010 | 0.011, 0.009, 0.010 |
| p99 excess, ms | 16, 5.3, 7.8 | 6.7, 4.9, 5.0 |
| outage p99, s | **0.59, 0.52, 0.53** | 0.71, 0.54, 0.53 |

One run of *sessions* with `--daemon babeld-fast` lost 10 Gbit, with a p99 excess of 116 ms.

## A thousand daemons on one machine

This is one valid run of 90 s, on Linux 7.3. The network is as in `CASES=site scripts/bench-fleet`, with seed 52 and a hundredth of each flow's rate, and the lab had `--sealed --packet-bytes 1200`. A site of 16 nodes dies and returns.

| converged | outage p99 | rejoin p99 | excess p99 | loss from 30 s | a daemon | promises |
|---|---|---|---|---|---|---|
| 20 s | 1.05 s | 6.9 s | 3.5 ms | 0.22% | 1.7% of a core, 44 MiB | two routes flapped, and the others were kept |

All 35,000 sessions are agreed at once, so 18% was lost in the first 11 s. [The journal](a-thousand-sealed-daemons.md) has the other runs, which were worse.

## A relay on a busy host

`scripts/bench-busy-relay 3 neap neap:kernel_relay=false` times 1,000 packets a second across a relay, beside four busy processes on each of its cores. In a VM on an AMD EPYC, [the kernel's relay](../docs/guide/kernel-relay.md) added 0.06, 0.06 and 0.27 ms at p99. The daemon added 0.08, 0.08 and 0.15 ms with its real-time thread, and 3.9 ms in version 0.4.1. The VM's own host was busy in the third round.

## Relaying in the kernel

```sh
CASES=relay HUBS='64:1:4 64:4:4 300:1:4' DURATION=2 scripts/bench-forwarding 3 kernel neap+sealed+xdp neap+sealed
```

The hub is a real daemon with a veth card that has a queue for each of its cores. Its neighbours are real daemons too, with a `bandwidth` on each tunnel, and a load uses their hop keys in place of their ends. It sends 4,000 flows of 60 to 300 bytes, the nth neighbour has 1/n of the first one's, and every byte is checked. These are alternating runs on an AMD EPYC with Linux 6.18.

| thousands a second | kernel, unencrypted | [XDP](../docs/guide/fast-path.md) | `tc` |
|---|---|---|---|
| 64 tunnels, one core | 490, 471, 461\* | **566, 549,** 354\* | **265, 252** |
| 64 tunnels, four cores | 1,564, 1,676, 1,443\* | **2,174, 2,111,** 2,166\* | **964, 1,061** |
| 300 tunnels, one core | 425\* | 253\* | not measured |

A star marks a run under a profiler. XDP's on one core then missed 2 and 5% of the packets, while the daemon relayed 5 and 8%. No other run lost over 0.003%, and none reordered any.
The aims are 1.8 times the kernel for XDP, 0.8 times for `tc`, and 5 million on four cores. They reach 1.15 times, 0.54 times and 2.2 million.

## Forwarding speed

```sh
CASES='hub row' HUBS='64:1:4 300:1:4' WAYS=relayed DURATION=1 \
    scripts/bench-forwarding 3 kernel neap 0.3.0=/path/to/its/neap wireguard-go nebula
```

Run it as root. All devices are veth, so no real card was tested. Cells give the median and range of three alternating runs of a second, over IPv4 with cores kept awake.
The kernel forwards without encryption. The rivals are Debian 12's wireguard-go 0.0.20220316 and Nebula 1.6.1. Newer wireguard-go has offloads, and is several times faster for one flow.

**A hub's** one core does all its work, from the driver's receive queue to the send queue. Its 64 neighbours are real daemons on other cores, and the nth has 1/n of the first one's traffic.
4,000 UDP flows carry 60 to 300 bytes. A fixed number of packets is under way, and each is checked. Only wireguard-go lost any, 15%.

| thousands a second | 0.4.0 | 0.3.0 | kernel | wireguard-go | Nebula |
|---|---|---|---|---|---|
| relayed | 272 (256-308) | 117 (112-165) | 623 (572-633) | 49 (42-53) | 60 (57-70) |
| among 300 neighbours | 152 (103-160) | 101 (65-111) | 604 (596-614) | | |
| p99 added delay at half its own top rate, ms | **3.5** (1.2-4.1) | 0.27 (0.25-0.51) | 0.07 (0.06-0.30) | 13 (5.8-54) | 11 (6.8-15) |

The aims are 0.5 ms, and for relaying 1.4 times 0.3.0.

## The ends

```sh
CASES=hub HUBS=64:1:4 ROLES='ingress egress ingress egress' DURATION=1 scripts/bench-forwarding 3 neap neap+sealed 0.4.1=/path/to/its/neap
CASES=row CONTROLS=cubic DURATION=1 taskset -c 0-3 scripts/bench-forwarding 3 neap neap+sealed 0.4.1=/path/to/its/neap
```

The hub is the one above. One flow crosses two or three nodes in a row, which share four cores with its sender and receiver. Cells give the median and range of alternating runs, on an AMD EPYC VM whose host took much of its time.

| | unsealed | sealed | 0.4.1 |
|---|---|---|---|
| small packets from a hub's host, thousands a second | 152 (126-323) | 200 (100-284) | 175 (121-238) |
| to its host | 86 (63-165) | 90 (70-113) | 128 (78-143) |
| one UDP flow of 1,200 bytes in batches, as QUIC sends it, thousands a second | 716 (637-893) | 744 (576-916) | 194 (193-236) |
| relayed | 497 (470-666) | 426 (379-683) | 177 (157-269) |
| direct, to a host with [a firewall](../docs/guide/underlay.md) | 237 (184-256) | 224 (172-283) | 198 (153-269) |
| one CUBIC flow, Gbit/s | 5.4 (4.6-6.0) | 5.8 (3.7-7.5) | 5.3 (4.6-6.3) |
| relayed | 3.6 (3.6-5.9) | 3.8 (3.4-5.3) | 3.9 (3.7-4.2) |

The first two rows are mostly noise. [The journal](fast-ends.md) has calmer runs, in which the ingress does about 1.5 times as much as before, and the egress no more. The aim for both is twice 0.4.1.
It also compares one sealed flow with Nebula 1.12: UDP is 1.7 to 2.1 times as fast, and TCP 1.1 to 1.35 times. The aims are 1.5 and 2.

## The directory

`cargo bench --profile dev -p neap-config --bench directory` makes fleets with random keys, endpoints and tunnels, and a network on each node. Times are medians of five, on one core of a busy machine. A node that holds the last policy is sent only what has changed, here for a revocation.

| nodes; tunnels | file, kB | sent whole, kB | as a change, kB | reading it at a start, ms | taking up a change, ms | `neap fleet`, s |
|---|---|---|---|---|---|---|
| 900; 7,000 | 232 | 80 | 2.6 | 15 | 25 | 0.5 |
| 5,000; 40,000 | 1,285 | 457 | 2.9 | 93 | 100 | 3.3 |
| the same with a `bandwidth` on each | 2,551 | 491 | 3.0 | 182 | 181 | 4.0 |

With 30 real daemons of those fleets on three cores, an edit is on all of them after 0.4 s and 1.1 s at worst of three. One with an empty disk reaches the others 0.5 s and 2 s after its start.

## Pools

`cargo test -p neap --test network pools:: -- --ignored --nocapture --test-threads 1` runs real daemons of the dev profile. These ran on four cores of a machine with a load of over 80.

100 servers join at once, just as one of two gateways is killed. From the first `neap join` until a server has a TCP connection to a far site, the median was 2.9 to 3.8 s in three runs, and the worst 3.7 to 4.1 s. The first second goes to waiting for the dead gateway.

| kB in a pool of 20, after 190 and 950 replacements, in one run | memory | state | with the history |
|---|---|---|---|
| the gateway that grew most | 6,196; 6,724 | 26; 26 | 67; 256 |
| a far node | 4,924; 5,172 | 17; 17 | 30; 57 |
| a member that stays | 3,824; 3,932 | 12; 12 | 21; 21 |

## Found tunnels

Each fleet starts from a mesh of hubs and near neighbours, with [`[discover]`](../docs/guide/discover.md) at its defaults and every other pair [possible](../docs/lab/scenarios.md#possible-tunnels). The delays are those of WonderNetwork's public pings between cities, which are not in this repository. Each row is one run of seven to ten minutes, in the development profile. The excess is over the best path with all possible tunnels, in the last minute, and the aim is under 5 ms with a quarter of the full mesh.

| fleet | tunnels given; found | share of the full mesh | p99 excess, ms: before; after | last opening, s | promises |
|---|---|---|---|---|---|
| 60 cities, simulated | 296; 136 | 24% | 53; 2.5 | 278 | kept |
| the same under load and 14 faults | 296; 143 | 25% | 2.5 | 349 | kept |
| three random sets of 60, likewise | 310 to 325; 145 to 161 | **26 to 27%** | 2.4 to 4.7 | up to 457 | kept |
| 213 cities | 1,137; 675 | 8% | 52; 2.9 | 266 | kept |
| the same under load and 14 faults | 1,137; 678 | 8% | 3.6 | 415 | **31 flaps** |
| 60 cities with 4 relays and 11 leaves each | 1,976; 220 | | 2.4 | 293 | kept |
| 60 real daemons on four cores, the last of [five runs](found-tunnels.md#real-daemons) | 296; 135 | 24% | 3.8 | 276 | kept, but **not in the other four** |

Measuring cost a simulated relay 0.4 to 0.7 kB/s over a whole run.

## The seal

`taskset -c 0 cargo bench -p neap --bench seal` times what [the seal](../docs/reference/seal.md) adds to the 3 µs of sending a small datagram, with 900 or 20,000 prefixes.
In three runs on a shared machine it added 0.1 to 0.5 µs to the overlay's packets, 0.7 to 1.3 to unrelated ones, 1.4 to 2.4 towards a sealed network of the host's, and up to 3.6 towards a LAN that no daemon has seen.
