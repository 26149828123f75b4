# The figures of 0.4.0 on real daemons

Every run of the release's build, cd850960, in turn with 0.3.0, which is 6485eab. The lab and the load are cd850960's for all. [The manual](../docs/performance.md) has the methods.
The VMs had 32 cores of an AMD EPYC, kept awake through `/dev/cpu_dma_latency`. Sessions, the failure and forwarding shared one, with Linux 6.18.

## Sessions and a failure at peak

```sh
taskset -c 0-19 neap-lab run herd-sessions.json.gz --scale 0.1 --duration 100 --neap BUILD
taskset -c 20-31 neap-lab run small-faults.json.gz --scale 0.02 --duration 130 --neap BUILD
```

The two series ran side by side, in the order given. The cores waited for their host for 52 s in the first seven minutes, and 5 s in the second.
0.4.0 went first in both, and the lab itself was latest in those two runs. That may explain their figures, but was not shown.
`herd-sessions` has 34 nodes, of which 20 send. The manual used to say 300.

| sessions | Gbit lost | p99 excess from 30 s; last minute, ms | outage p50; p99, s | flaps | a daemon's CPU, % | lab late, p99 ms | broken |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 0.251 | 44.7; 25.0 | 0.347; 0.351 | 0 | 10.9 | 2.69 | **invalid** |
| 0.3.0 | 0.264 | 23.6; 14.9 | 0.238; 0.258 | 0 | 9.9 | 0.40 | |
| `babeld-fast`, 1.12.1 | 10.4 | 116; 117 | 22.4; 65.5 | 528 | 0.3 | 0.31 | flapping, repair, herding |
| f282650 | 0.327 | 102; 23.2 | 0.264; 0.266 | 32, none on the wire | 7.9 | 0.35 | flapping and repair, by a log that the lab may misread |
| 0.4.0 | 0.224 | 25.1; 12.4 | 0.137; 0.140 | 0 | 9.5 | 0.33 | |
| 0.3.0 | 0.110 | 21.2; 12.6 | 0.252; 0.909 | 0 | 8.6 | 0.33 | |
| 0.4.0 | 0.165 | 17.7; 12.0 | 0.132; 0.260 | 0 | 9.2 | 0.33 | |
| 0.3.0 | 0.135 | 16.3; 15.1 | 0.686; 0.909 | 0 | 9.1 | 0.35 | |

| failure | Gbit lost | p99 excess from 30 s; last minute, ms | outage p50; p99, s | flaps | a daemon's CPU, % | lab late, p99 ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 0.0202 | 16.0; 11.8 | 0.399; **0.586** | 0 | 10.4 | 1.43 |
| 0.3.0 | 0.0114 | 6.7; 6.2 | 0.109; 0.705 | 0 | 8.8 | 0.33 |
| 0.4.0 | 0.0098 | 5.3; 5.6 | 0.112; **0.524** | 0 | 9.0 | 0.31 |
| 0.3.0 | 0.0089 | 4.9; 5.3 | 0.087; 0.537 | 0 | 7.8 | 0.31 |
| 0.4.0 | 0.0097 | 7.8; 8.4 | 0.115; **0.531** | 0 | 8.4 | 0.32 |
| 0.3.0 | 0.0099 | 5.0; 5.9 | 0.099; 0.531 | 0 | 7.8 | 0.31 |

0.4.0 had the shorter outage in two of three rounds of sessions, and lost more in the same two. **Its p99 excess from 30 s on and its CPU were higher in all six pairs.**

## A thousand daemons

`CASES=site DURATION=100 scripts/bench-fleet 1` ran once, as the first run on a fresh VM whose cores waited for their host for 830 s.
After 35 s the first node reached 268 of 999 others, and at 41 s the lab still waited for routes. The network did converge, but a limit of 190 s ended the run soon after its 62nd second, with no report.
Touching 48 GB of memory beforehand and keeping the cores awake did not prevent that waiting. There was no time for a second run, or for 0.3.0.
So this says nothing of whether the build is better or worse than [the earlier ones](a-thousand-daemons-late-shapers.md).

The manual carried three runs of a development build, the second invalid: converged after 18.8, 16.0 and 15.8 s; lost 0.07, 0.04 and 0.03%; outage p99 **2.2, 3.1 and 4.5 s**; **8**, 0 and 0 flaps; Locality **broken** in the first two.

## Forwarding

Three rounds, of one second for each figure. Rates are thousands a second. The hub has one core and IPv4.
The rivals are Debian 12's: wireguard-go 0.0.20220316 and Nebula 1.6.1. [Newer ones](forwarding-benchmark.md) were not at hand.

| | 0.4.0 | with AF_XDP | 0.3.0 | kernel | wireguard-go | Nebula |
|---|---|---|---|---|---|---|
| 64 neighbours: relay | 308, 272, 256 | 398, 358, 492 | 112, 117, 165 | 572, 623, 633 | 42, 53, 49 | 60, 70, 57 |
| ingress | 286, 213, 264 | 288, 431, 393 | 182, 140, 227 | | | |
| egress | 183, 140, 183 | 215, 209, 188 | 150, 126, 179 | | | |
| added delay at half the rate, median, µs | 922, 302, 222 | 86, 69, 85 | 81, 133, 84 | 33, 32, 38 | 1842, 2054, 1635 | 4396, 175, 138 |
| p99 | 3500, 4085, 1227 | 862, 527, 633 | 267, 509, 248 | 65, 62, 302 | 54155, 12916, 5782 | 14814, 10524, 6753 |
| 300 neighbours: relay | 152, 103, 160 | 236, 263, 297 | 101, 111, 65 | 604, 614, 596 | | |
| added delay, median, µs | 125, 115, 146 | 112, 78, 160 | 76, 230, 84 | 33, 37, 32 | | |
| p99 | 3112, 3658, 3334 | 3319, 3133, 39693 | 1947, 3456, 2804 | 68, 67, 64 | | |
| one flow: BBR, Gbit/s | 6.54, 9.56, 9.37 | | 6.73, 6.42, 9.28 | | 0.70, 0.73, 0.78 | 1.05, 0.65, 0.93 |
| CUBIC, Gbit/s | 10.2, 6.94, 10.4 | | 10.8, 10.1, 13.3 | | 0.53, 0.53, 0.54 | 0.83, 0.74, 0.75 |
| UDP | 204, 261, 267 | | 264, 255, 279 | | 111, 127, 104 | 76, 92, 96 |
| idle round trip, median, µs | 149, 153, 142 | | 130, 173, 130 | | 538, 507, 476 | 197, 215, 208 |
| p99 | 335, 382, 468 | | 254, 363, 216 | | 853, 734, 725 | 426, 441, 550 |
| p99 beside BBR | 491, 736, 555 | | 1090, 1050, 1430 | | 9790, 8270, 9950 | 2950, 6400, 3460 |
| p99 beside CUBIC | 1070, 1260, 2850 | | 2240, 2820, 1950 | | 3250, 2850, 2550 | 4030, 42400, 2610 |

Each system's delay is at half of its own top rate, so with 64 neighbours 0.4.0 carried about twice 0.3.0's load. The firewall saw every datagram of the UDP flow.
Only wireguard-go lost packets: 15% as a hub, and 2 to 3% of the UDP flow. AF_XDP reordered one packet in each of three runs: two relaying among 300, and one of egress.

| | aim | ratio of medians |
|---|---|---|
| AF_XDP relay to 0.3.0, 64 and 300 tunnels | 4 | **3.4, 2.6** |
| to the kernel | 75% | **64%, 44%** |
| sockets to 0.3.0 | 1.4 | 2.3, and 1.5 with ranges that overlap |
| AF_XDP ingress and egress to sockets | 1.6 | **1.49, 1.14** |
| one UDP flow to 0.3.0 | 1.8 | **0.99** |
| BBR and CUBIC to 0.3.0 | 1.35 | 1.39 with ranges that overlap, and **0.94** |
| to wireguard-go | 2.6 | not judged: this one has no offloads |
| p99 added delay, µs | 500 | **633** at best |

## Not run

Hubs with several cores or IPv6; the cases `quiet`, `busy` and `probed`; `crash-twice` and `bursts`; and f282650 in the failure.

## The seal

Nanoseconds added to one datagram: the median of each of three runs, at idle priority on a shared machine with a load of about 10.

| packet | 900 prefixes of each version | 20,000 |
|---|---|---|
| into the TUN device, IPv4 | 112, 234, 179 | 161, 291, 231 |
| into the TUN device, IPv6 | 199, 227, 311 | 249, 262, 340 |
| a tunnel's datagram, IPv4 | 313, 332, 286 | 275, 313, 375 |
| a tunnel's datagram, IPv6 | 286, 230, 263 | 262, 451, 355 |
| nothing of the overlay's, IPv4 | 781, 733, 756 | 896, 1038, 1069 |
| nothing of the overlay's, IPv6 | 926, 891, 1008 | 1174, 1228, 1346 |
| to a shared LAN, IPv4 | 1528, 1444, 1548 | 1897, 1943, 1890 |
| to a shared LAN, IPv6 | 1692, 1606, 1730 | 2093, 2110, 2056 |
| to a shared network behind a router, IPv4 | 1573, 1827, 1755 | 1924, 2021, 2103 |
| to a shared network behind a router, IPv6 | 1922, 1973, 1801 | 2353, 2109, 2316 |
| to a LAN that no daemon has seen, IPv4 | 2481, 2584, 2473 | 2917, 2652, 3027 |
| to a LAN that no daemon has seen, IPv6 | 3023, 3394, 3106 | 3504, 3371, 3635 |

## The independent check
`scripts/check-promises` ran on this build with seeds 1, 2 and 3, side by side, and held 24, 23 and 24 of its 24 points. In seed 2 the game behind the tunnel of 4 Mbit/s had a p99 of 18.7 ms over its least delay, against a limit of 15. The other two had 14.1 and 5.2 ms. We did not find why.
An earlier build lost one packet in one upgrade, as a daemon of 0.3.0 stopped. That was not traced.

## The simulator
[The manual](../docs/performance.md) has the figures. The networks are seed 71 of `tidewell-sessions`, `tidewell-faults` and `world-5000`. The search had 31 swings, against 50 under 0.3.0.
