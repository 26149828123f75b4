# The figures of release 1788d2f

This is that release's page on performance, as it was. It describes the design that [detours](detours.md) replaced, under the judge of that time.

[The report](../docs/lab/report.md) defines each figure. Unless a section says otherwise, a run had a VM with 8 cores to itself.
`scenarios/` and `neap-lab generate` give networks of the same kinds as these:

| scenario | network |
|---|---|
| `tidewell-*` | 900 nodes in 60 sites, 7,000 tunnels and 40,000 flows: 13 Gbit/s when quiet or in churn, 127 at peak or with faults |
| `small-*` | 30 nodes, 100 tunnels and 1,000 flows |
| `*-faults` | a cut, a one-way cut, a crash, a pause, a stop, a dead site and 5% of tunnels cut, each undone before the next |
| `*-churn` | three overlapping crashes, pauses, cuts or jumps in delay a second |
| `herd`, `herd-small` | 3 Gbit/s from 300 or 20 nodes loses its trunk, and five 1 Gbit/s tunnels remain |
| `elephant` | one node sends 2.2 Gbit/s to one other, over four paths of 1 Gbit/s |
| `funnel` | 96 nodes behind two gateways a site, and a surge towards one of them |
| `rough` | tunnels that turn lossy, slow, small or jittery, each beside a clean detour |
| `locality` | pairs of paths a little over 2x apart |
| `replicas` | games beside twelve bulk transfers, on three 200 Mbit/s tunnels |

## Load, in the simulator

`neap-lab sim SCENARIO`, on four networks of each kind. The first was used in tuning. So were the others of `funnel`, `herd` and `replicas`.
Every promise held, and nothing was lost in the last minute.

| | calm after, s | p99 excess, ms | moves in the last minute |
|---|---|---|---|
| `tidewell-quiet` | 0 | 1.1, 1.2, 1.0, 1.2 | 0, 0, 1, 0 |
| `tidewell-peak` | 5.3, 6.2, 5.6, 5.0 | 1.7, 2.6, 2.9, 1.4 | 17, 31, 26, 5 |
| `herd` | 1.8, 6.0, 3.5, 4.0 | 9.1, 9.2, 9.1, 9.0 | 0 |
| `funnel` | 5.4, 3.5, 2.9, 6.7 | 2.8, 8.0, 1.2, **18.4** | 0, 53, 1, 63 |
| `elephant`, capacities unknown | 3.0, 2.5, 3.5, 3.0 | 6.0 | 0 |
| `elephant`, capacities known (one network) | 2.0 | 6.0 | 0 |
| `replicas`, with 559 Mbit/s of bulk | 0 | 2.9, 4.0, 3.0, 3.6 | 0 |

The aim for `funnel` is 10 s and 8 ms, and the fourth network **misses** it. An all-knowing greedy placement has 9.2 ms there. With 32 other
random seeds, that network was calm after 8 to 20 s, and 12 runs **broke Locality**, for 1 to 10 of 5,200 flows. When hundreds
of flows go to one node, each bucket holds about ten, and they move only together.

`tidewell-quiet` converges in 1.7 s, takes 8 kB/s of control traffic per node, and runs 9.8 times as fast as real time.
At peak a node sends 10 to 12 kB/s. An hour of `funnel` or
`small-peak` ends with no loss and no moves.

On `rough`, traffic leaves the lossy and slow tunnels within 2.2 s, and only the excess leaves the one that shrank. It stays on
the jittery one, and on the one that loses 0.1%. After they recover it is back within 64 s. In one network of four, the tunnel that loses
60% was once declared dead. `scenarios/overfull.json` loses 28.8%, where 27.8% cannot be delivered, and makes no moves.

## Load, on real daemons

`neap-lab run SCENARIO --scale 0.01 --packet-bytes 1000 --daemon NAME`, so a 1 Gbit/s tunnel holds 1,250
packets a second. Neap had one run and the others three. Each cell is the last minute's loss / p99 excess in ms / flaps on the wire in the whole run.

| | Neap | babeld | babeld-fast |
|---|---|---|---|
| `herd-small` | 0 / 11 / 0 | 43 to 54% / 115 / 596 to 659 | 23 to 33% / 114 to 116 / 1,996 to 2,399 |
| `small-peak` | 0 / 8 / 0 | 0 / 141 to 143 / 166 to 222 | 0.2 to 0.7% / 99 to 101 / 1,769 to 1,909 |
| `elephant` | 0 / 13 / 0 | 54% / 111 to 113 / 16 | 53% / 111 to 113 / 77 to 82 |

Neap's runs had three or four cores each of the 32-core machine, kept every promise, and were calm within 2.5 s. Measured rates are
noisy at this scale, and up to 14 routes still moved in the last minute.

On `locality` (`--scale 0.1`) Neap has no flow over 2x, and babeld 12 of 12. On `small-quiet` it has none, and a p99 excess of 2.3 ms. The hosts'
own delay counts as excess, so where daemons wait for a core 15% of the time, a few flows within one site come out over 2x.

`replicas` ran at full scale for 300 s, with BBR, on eight to ten cores. The aim is a p99 excess of 15 ms and 0.1% loss for the games, beside
450 Mbit/s of bulk. On six cores of a busy machine, one run in three missed it, with 20 ms and 0.16%.

| last minute | p50 excess, ms | p99 | loss | bulk, Mbit/s | moves |
|---|---|---|---|---|---|
| Neap, four runs | 1.2, 1.0, 1.0, 1.0 | 4.8, 5.8, 3.3, 5.3 | 0 | 491, 489, 493, 491 | 0 |
| babeld-fast, one run | 142 | 165 | 9.6% | 333 | 124 |

## Faults

Outage in seconds, over the flows that were hit. Real daemons ran on four cores, with `--scale 0.02 --packet-bytes 1000`. Neap broke no
promise, and declared no working tunnel dead.

| | p50 | p99 | worst |
|---|---|---|---|
| `tidewell-faults`, simulated, four networks | 0.22 | 0.29 to 0.44 | 0.69 to 0.97 |
| `small-faults`, four real runs | 0.23 to 0.25 | 0.57 to 0.65 | 0.65 to 0.80 |
| the same with `--encrypted`, two runs | 0.23, 0.25 | 0.64, 0.65 | 0.96, 0.84 |
| the same under babeld-fast, one run | 1.70 | 3.07 | 3.26 |

A relay stopped with SIGTERM left gaps of at most 0.04 s, the spacing of the probes. On a network close to full, the traffic that
moves can overflow its new path. `tidewell-faults` is calm within 8 s of each
fault, and a node's control traffic in its worst second is 123, 122, 107 and 138 kB on the four networks.

Under churn no packet revisited a node, no table looped and no node relayed early. In `tidewell-churn`, simulated, the guard
dropped no tracer. In a real run of `small-churn` (`--scale 0.1 --packet-bytes 400`) it dropped 71 packets. The worst outage there was
3.1 s, and 14 working tunnels were declared dead.

`neap-lab search --seeds 0..10000` sends 254 million tracers through random networks and faults. It finds no revisit, table loop
or early transit, and the longest wait for a path is 6.7 s. It **does not pass**: 69 schedules end with a flow over 2x, of which 47 have an
overload and 18 bulk TCP. Those seeds were used in tuning for Locality, and seeds 20000 to 30000 were not. There 74 end so, no other promise is broken,
and the longest wait is 8.0 s. [The promises](../docs/reference/promises.md#locality) gives the causes.

## 900 daemons on one machine

`neap-lab run` with all daemons started at once, as root on a VM with 32 cores of an AMD EPYC. Each column is one run. The first two are
`tidewell-quiet`, and the third is `neap-lab generate provider --nodes 1000 --tunnels 7800 --flows 6600 --load 0.03`.

| | 900, all flows | 900, idle | 1,000 |
|---|---|---|---|
| `--scale`, `--packet-bytes`, `--duration` | 0.01, 1240, 180 | 0.02, with `--flow-share 0`, 40 | 0.02, 1280, 45 |
| carried, Mbit/s | 249 | | 65 |
| packets a second | 25,050 | | 6,380 |
| all routed after, s | 7.5 | 6.2 | 10.6 |
| flaps, false downs | 0 | 0 | 0 |
| revisits, loss | 0 | | 0 |
| excess p50, p99, ms | 2.3, **6.4** | | 1.2, 3.2 |
| flows over 2x | **23** of 40,000 | | 2, too soon to judge |
| control per node, kB/s | 9.7 | 7.4 | 8.9 |
| a daemon's share of a core, mean and most | 1.67%, 8.6% | 0.56%, 0.92% | 0.70%, 1.4% |
| a daemon's memory, mean and most, MiB | 10.1, 11.7 | 9.9, 11.2 | 10.1, 11.0 |

The aim is a p99 of 5 ms with every promise kept, and the first run **misses** both. The slow flows that the report names are within one site, and
1.1 to 1.9 ms over their best. The daemons wait for a core 1.6% of the time, and that wait counts as excess. The machine must be otherwise
quiet, and the run not seated. When it runs out of idle time, working tunnels are declared dead and routes flap.

## Peak, faults and the herd at 1% of their rates

`neap-lab run SCENARIO --scale 0.01 --packet-bytes 1200`, with all flows, so a 1 Gbit/s tunnel holds 1,042 packets a second.
The aim is every promise kept, an outage p99 of 1 s, and under 0.1% loss at the end of the peak and the herd.

The 900 daemons ran with `--machines`, `--part` and `--seated true`, on 30 VMs with 8 cores of an AMD EPYC. They sent 134,000 packets a second, which
made a million hops. Each column is one run, of commit e80d9d2, and the peak ran for 190 s. The simulator's figures are in brackets.

| | `tidewell-peak` | `tidewell-faults` |
|---|---|---|
| carried, Mbit/s | 1,288 | 1,283 |
| all routed after, s | 2.4 | 2.5 |
| revisits, flaps, early relays, false downs | 0 | 0 |
| outage p50, p99, worst, s | | 0.27, 0.58, 1.86 |
| calm after, s | 4.6 (5.5) | |
| loss in the last minute | 0 | 0.10%, which includes a cut of 350 tunnels |
| excess p50, p99, ms | 1.8, 17.9 (p99 2.0) | 1.8, 19.5 (p99 4.2 at full rates) |
| moves in the last minute | 13,630 (260) | |
| flows over 2x | **11** of 40,000 | too soon to judge |
| daemons' wait for a core | 2.7% | 3.3% |

The peak **misses** Locality. The five flows that the report names are each within one site, and 1.1 to 3.2 ms over their best. The hosts' own
delay counts as excess, and other tenants took up to 3% of these VMs' time. That is the likely cause: on 26 VMs with more such delay the run was invalid, and had 46.
At this scale a packet takes 1 ms to send, so nearly full tunnels queue for several, which the simulator's smooth flows do not.

babeld-fast had the same kind of VMs, 30 daemons to each, on networks of the same kind. Each run lasted 90 s.

| nodes | all routed after, s | loss in the last minute | p99 excess, ms | flaps on the wire |
|---|---|---|---|---|
| 900 | never | | | |
| 600, **invalid**, as the daemons waited for a core half of the time | 68 | 18% | 188 | 355,976 |
| 300 | 4.1 | 0.002% | 10.8 | 29,655 |
| Neap on those 300, seated on one 32-core VM, for 150 s | 2.4 | 0.007% | 8.3 | 0 |

That run of Neap left 27 of 13,333 flows over 2x. Those named are within the busiest site, where a shorter run showed the right routes in use.

`herd` has 306 of its 342 nodes in one site, so it runs on one 32-core VM. A run is invalid if the lab is over 2 ms late at p99, and two of these three were. The simulator
is calm after 6.0 s, with a p99 outage of 0.24 s and a p99 excess of 9.2 ms.

| cores, seconds | the lab's lateness, ms | calm after, s | outage p50, p99, s | p99 excess, ms | false downs |
|---|---|---|---|---|---|
| 20, 170 | 1.6 | 9.0 | 0.45, **1.67** | 15.9 | 0 |
| 32, 300 | **2.5** | 11.6 | 0.31, 0.90 | 15.2 | 0 |
| 24, 300 | **4.5** | 11.7 | 0.43, **1.62** | 30.9 | 2 |

Each carried 29 to 30 Mbit/s, kept every promise and ended with no loss. The outage **misses** its aim. Routes are back in about 0.4 s, but a flow counts as dark until
a probe arrives, and at first the overload drops two in three. On 12 cores the gateways wait too long for one, and Repair and flapping break.

## Sixteen separate machines

[`neap-witness`](../docs/lab/witness.md) on 16 VMs with 2 cores of an AMD EPYC and one daemon each, for 11 minutes. They form 8 sites 8 to 260 ms
apart by round trip, with 25 encrypted tunnels over an MTU of 1,500. Four tunnels are capped at 8 or 10 Mbit/s, too little for the load on the shortest paths.
744 UDP flows of 64 to 1,320 bytes send 6,000 packets a second, beside 7 TCP streams. Between two steady stretches come 14 faults:
partitions (three one-way), pauses, power losses, SIGTERM, a clock set back, SIGKILL, and a machine replaced with an empty disk.
The VMs' network runs on their own cores, so its delay is noisy. This is one run, of commit edff490.

| promise | result |
|---|---|
| loop freedom | held for 25,195 tracers and 117,193 rounds of probes |
| safe restart | held for 21 tunnels that came back with a node |
| repair | held: at most 1.0 s after a fault or its undoing, in flows that send every 0.02 to 0.5 s |
| bounded flapping | held. 25 and 17 routes changed in the two steady stretches of 140 s, and 0.04% of packets were lost |
| locality | **missed** by 4 of 744 flows in the first stretch, by 2.8x. The second passed, with two flows at 1.99x |
| integrity, order | held for 3.9 million datagrams and 1,104 MB of TCP |
| nothing in the clear | held for 22.2 million sealed messages |

The slow flows were spilled round the world, and the nearer way needed two other nodes to move, each after its own hold. Sixty simulated copies of this
network show the same miss in 15 for that commit, and in 4 for the present code, which was tuned on them and has not run on separate machines.

## Growth

In the simulator, one run each, for N of 100, 900 and 5,000 and T of 8 N. A tunnel is cut at 20 s and a whole site dies at 60 s, each
for 20 s. All five promises were tested, and held.

```sh
neap-lab generate provider --nodes N --tunnels T --flows T --faults 2 --duration 205 --out grown.json
neap-lab sim grown.json
```

| nodes | 100 | 900 | 5,000 |
|---|---|---|---|
| converged after, s | 1.2 | 1.7 | 2.4 |
| control per node in the last minute, and in the worst second, kB/s | 9.5, 29 | 8.2, 38 | 7.8, 125 |
| the simulator's peak memory per node, MiB | 0.5 | 0.9 | 4.5 |
| worst outage, s | 0.44 | 0.33 | 0.39 |
| p99 excess, ms | 0.4 | 0.6 | 0.8 |

The largest takes 22 GiB, and 6 minutes on 10 threads. Convergence leaves out the time that computing takes.

One real daemon between two neighbours, from `cargo bench -p neap --bench destinations`. Each destination has two addresses, and so four
kernel routes. These are medians of three runs on a busy 32-core VM.

| destinations | 900 | 9,000 |
|---|---|---|
| learning them: seconds, and ms of CPU | 0.45, 38 | 3.4, 589 |
| losing them: seconds, and ms of CPU | 0.012, 8 | 0.13, 85 |
| 10 s at rest, ms of CPU; 25 without any | 27 | 28 |
| peak memory, MiB; 7.3 without any | 10.1 | 32.5 |
| `neap routes`, and with `--json`, ms | 17, 11 | 128, 35 |
| longest between two hellos in any run, ms; 200 is on time | 205 | 213 |

Time and memory are in proportion, but learning takes 15 times the CPU, over half of it for the kernel's routes. In six more runs with
9,000 the longest gap between hellos was 233 ms, or 382 ms while the machine was deliberately overloaded.

## Operating

On a 32-core VM. The lab ran `small-quiet` with `--scale 0.1 --packet-bytes 400`, which is 10,600 packets a second.

| trial | result |
|---|---|
| 100 reloads, 25 of them of bad files, then a drain of the node and one of its busiest tunnel, by `--exec` on a node that relays 3,000 packets a second | none of 478,663 packets lost. A drain took 0.1 to 0.2 s |
| all 30 nodes stopped in turn for 3 s, one every 3.6 s | every promise held, and the worst outage was 0.05 s. It was 4.3 and 6.4 s in two runs whose daemons waited for a core half of the time |
| each command but `drain` on 20 of the 1,000 daemons above | at most 21 ms. The path in `neap why` follows a round trip later: 310 ms at most |
| `neap fleet` for 900 nodes and 7,000 tunnels, three runs | 77 to 95 ms |

The [quick start](../docs/guide/quick-start.md) was run as written in two fresh Debian 12 containers, from the package under systemd and after `cargo install`.
BIRD 2 learned the routes, `promtool` accepted the metrics and the alerts, and Chromium showed node names full of HTML as text.

## Against the first working version

Commits f282650 and edff490, alternately, three times each, on an idle VM with 32 cores of an AMD EPYC. The simulations give the same figures each time.

| | first | present |
|---|---|---|
| `herd`, first 70 s, simulated: Gbit lost, and calm after, s | 10.9, 16.5 | 0.9, 1.8 |
| `tidewell-peak` with a site killed at 30 s, first 55 s, simulated: p99 outage, and calm after, s | 0.49, 3.1 | 0.53, 2.0 |
| the same: Gbit lost, mostly in the overload at the start | 32 | **52** |
| one unencrypted TCP flow between namespaces, iperf3 for 5 s, Gbit/s | 5.7, 5.6, 5.7 | 11.1, 11.9, 11.2 |
| the same through a relay | 5.2, 6.3, 6.3 | 10.3, 11.0, 9.1 |

## Many peers

`scripts/bench-peers`, as root, joins two idle daemons by many parallel tunnels. These are one daemon's figures, as the
range of three runs on 10 cores of a shared VM with an AMD EPYC. All tunnels were up within 0.7 s, and none was declared dead.

| peers | interfaces: % of a core | MiB | encrypted: % of a core | MiB |
|---|---|---|---|---|
| 15 | 0.34 to 0.36 | 7.2 to 7.3 | 0.33 to 0.38 | 7.4 to 7.5 |
| 100 | 1.2 to 1.4 | 7.6 to 8.0 | 1.4 to 1.6 | 9.0 |
| 500 | 8.4 to 8.6 | 10.1 to 10.4 | 5.9 to 6.9 | 16.8 to 16.9 |

An interface costs about a fifth more among 500 than among 100. That needs [link-local addresses that differ](../docs/guide/underlay.md#tunnels-of-your-own).

## Forwarding speed

`scripts/bench-forwarding`, as root, puts three namespaces in a row, joined by veth pairs with an MTU of 1,500, and
runs each system over them in turn. *Direct* is from the first node to the second, and *relayed* to the third.

These are five rounds on an otherwise idle VM with 32 cores of an AMD EPYC, under Linux 6.18. The rivals are Debian
unstable's wireguard-go 0.0.20260522 (which calls itself 0.0.20250522), at its default MTU of 1,420, and Nebula 1.11.0, with AES,
an MTU of 1,400, four routines and large buffers. Neap has its defaults, so an MTU of 1,320. wireguard-go relays
through the kernel, and Nebula with its own relay. Each cell is the median, then the range.

| | Neap | Neap 0.1.0 | wireguard-go | Nebula | kernel, unencrypted |
|---|---|---|---|---|---|
| one BBR flow, Gbit/s, direct | 9.2 (8.6-9.9) | 5.5 (4.9-6.6) | 4.3 (3.9-5.0) | 1.0 (0.9-1.1) | 13.2 |
| relayed | 7.7 (7.3-8.6) | 4.5 (3.8-5.1) | 3.8 (3.6-4.1) | 0.9 (0.8-1.0) | 11.3 |
| one CUBIC flow, Gbit/s, direct | 12.8 (9.1-13.9) | 9.0 (5.8-10.1) | 4.6 (4.4-5.7) | 1.0 (1.0-1.2) | 31.5 |
| relayed | 9.5 (8.9-9.9) | 5.7 (5.0-5.9) | 3.9 (3.6-4.3) | 0.9 (0.8-1.0) | 23.9 |
| Gbit/s per core, BBR, direct | 1.50 (1.43-1.54) | 1.72 (1.51-1.81) | 0.69 (0.63-0.84) | 0.33 (0.31-0.38) | |
| relayed | 0.81 (0.80-0.86) | 0.98 (0.90-1.03) | 0.38 (0.35-0.39) | 0.21 (0.19-0.23) | |
| 100-byte packets, thousands a second, direct | 208 (148-219) | 220 (192-253) | 71 (66-72) | 116 (105-131) | 435 |
| relayed | 193 (160-216) | 209 (193-234) | 66 (63-69) | 95 (80-107) | 390 |
| p99 round trip when idle, µs, direct | 255 (222-260) | 237 (183-286) | 646 (544-672) | 430 (406-610) | 20 |
| relayed | 387 (358-542) | 395 (341-846) | 1120 (881-1200) | 610 (518-652) | 25 |
| added by the relay | 165 (98-303) | 126 (104-609) | 474 (337-550) | 101 (42-205) | 4 |
| p99 round trip beside BBR, ms, direct | 0.48 (0.42-0.62) | 2.37 (2.14-2.64) | 3.80 (3.30-4.62) | 7.69 (6.82-9.00) | 0.02 |
| relayed | 1.34 (1.17-2.11) | 3.78 (2.95-4.04) | 6.25 (5.26-9.54) | 10.20 (8.05-11.80) | 0.03 |
| added by the relay | 0.90 (0.61-1.63) | 1.28 (0.81-1.67) | 2.54 (1.46-6.24) | 2.69 (0.01-4.12) | 0.01 |
| p99 round trip beside CUBIC, ms, direct | 1.80 (0.65-2.60) | 2.55 (2.35-5.57) | 6.68 (5.29-7.00) | 25.10 (23.20-26.40) | 0.02 |
| relayed | 3.03 (2.65-3.41) | 4.90 (4.43-6.45) | 8.15 (7.74-9.68) | 28.50 (27.60-32.90) | 0.03 |
| added by the relay | 1.24 (0.05-2.38) | 2.20 (0.02-4.10) | 1.65 (1.46-2.99) | 4.50 (2.10-7.40) | 0.01 |

TCP is iperf3 for 4 s. Per core divides by the CPU time of all the daemons together, polling included. Small packets are
four UDP senders flat out for 2 s, counted where they arrive, so the kernel's figure is the limit of those programs.
Round trips are 1,000 pings of 100 bytes a second. Neap lost none, and the others at most one in a run.

Neap aims for twice the better rival's throughput, and the medians **meet** that. With BBR it is 2.1 times wireguard-go's,
and 2.0 times through a relay, which is narrow: single rounds gave 1.8 to 2.4. With CUBIC it is 2.7 and 2.4 times.

It also aims for a relay that adds half the better rival's delay. Beside BBR it adds 0.35 times as much. It **misses** beside
CUBIC, at 0.75 times, and when idle, where it adds more than Nebula. That is the cost of waking the relay twice. Its whole
round trip is the shortest in every case.

Three rounds on another 32-core VM, under Linux 7.3, were faster for all: Neap had 16.3 and 15.0 Gbit/s with BBR, and 19.7 and 14.6 with CUBIC, which is
2.3 to 2.7 times wireguard-go. There the relay **missed** its aim in all three cases. By the medians it added 102 µs when idle against Nebula's 159,
0.50 ms beside BBR against Nebula's 0.51, and 1.19 ms beside CUBIC against wireguard-go's 0.63.

A forwarding thread polls only above about 60,000 packets a second. A paced tunnel is served by one thread at a time, which
passes about 4.6 Gbit/s. Eight TCP flows can overload the receiver, and the tunnel is then sometimes paced.
