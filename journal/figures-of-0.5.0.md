# Every run behind the figures of 0.5.0

[The manual](../docs/performance.md) has the commands. Routing, the fleets and the simulator are of 8186ed0e. Forwarding, the busy host and the idle one are of 96e871dd. Later commits were not timed.
"Old" is d18e2f61, and "first" is f282650. The lab is always 8186ed0e's. Each VM had 32 cores of an AMD EPYC and Linux 6.18.44, with its cores kept awake, and `kernel.pid_max` at 400,000 for the fleets.
The rivals are Debian unstable's Nebula 1.11.0, wireguard-go 0.0.20260522 and BIRD 3.4.0, and Debian 12's babeld 1.12.1. Debian has no Nebula 1.12.

## The main job

Three or four series ran side by side, on eight cores each. Cells are p99 excess in ms; % lost; outage p99 in s; flaps on the wire. A star marks an invalid run.

| | seed | new | old | first | babeld-fast |
|---|---|---|---|---|---|
| peak | 7311 | 629; 3.3; 0; 20\* | 84; 0.006; 0; 0\* | 84; 0.11; 0; 0\* | 115; 1.7; 0; 555\* |
| | 7312 | 5.8; 0; 0; 0 | 5.9; 0; 0; 0 | 95; 0.01; 0; 0 | 30; 0.03; 0; 426 |
| | 7313 | 3.7; 0; 0; 0 | 4.2; 0; 0; 0 | 3.5; 0; 0; 0 | 91; 0.10; 0; 498 |
| | 7314 | 3,447; 39; 0; 371\* | 965; 8.3; 0; 744\* | | 207; 0.07; 0; 777\* |
| | 7315 | 4.7; 0; 0; 0 | 4.9; 0; 0; 0 | | 42; 0.11; 0; 565 |
| failure | 7311 | 656; 4.3; 59; 30\* | 85; 0.19; 0.81; 0\* | 83; 0.17; 0.32; 8\* | 106; 2.2; 42; 597\* |
| | 7312 | 4.0; 0.055; 0.33; 0 | 4.9; 0.061; 0.32; 0 | 4.6; 0.068; 0.27; 0 | 101; 1.4; 45; 523 |
| | 7313 | 2.6; 0.026; 0.25; 0 | 3.4; 0.021; 0.27; 0 | 4.0; 0.087; 0.30; 0 | 3.0; 0.079; 2.7; 302 |
| | 7314 | 3,903; 45; 60; 485\* | 1,077; 8.1; 24; 695\* | | 590; 0.94; 2.2; 823\* |
| | 7315 | 3.2; 0.016; 0.14; 0 | 3.7; 0.020; 0.24; 0 | | 3.5; 0.14; 1.8; 352 |
| herd | 7311 | 577; 25; 60; 35\* | 60; 1.3; 0.29; 3\* | 105; 1.0; 0.29; 0\* | 106; 25; 54; 308\* |
| | 7312 | 25; 1.0; 0.64; 0 | 14; 1.3; 0.56; 0 | 102; 2.2; 0.35; 0 | 106; 33; 57; 432 |
| | 7313 | 12; 1.2; 0.51; 0 | 32; 1.1; 0.75; 0 | 105; 1.9; 0.52; 0 | 107; 30; 60; 347 |
| | 7314 | 6.4; 0.77; 0.59; 0 | 39; 2.3; 2.0; 0\* | | 108; 37; 54; 441\* |
| | 7315 | 32; 0.40; 0.18; 0 | 49; 0.80; 0.19; 0 | | 108; 30; 43; 366 |

- **Seed 7311** was the first work on a fresh VM, whose cores waited 678 s for their host. The new build went first, so it may have had most of that. Touching 88 GB beforehand did not prevent it.
- **Seed 7314** draws 39.5 Gbit/s, where the others draw 12.5 to 16.1, and that saturates eight cores. Here the old build went first, and the VM waited only 44 s. So the new build's loss is no accident of order. Its shaper was on time, and the old build's was 11 to 15 ms late. We did not trace it. babeld had only four cores in this round.
- Seed 7315 was added to have three valid pairs, after its traffic had been seen to fit. Its herd is the picture's, drawn from series that were rounded to 1% of load, 0.1% of loss and 1 ms.
- The first version broke Repair in every run, by a log that the lab may misread. babeld with its defaults ran once, in the herd of 7314: 105; 36; 13; 30.
- In valid runs at peak and in the failure, a daemon took 8.6 to 10.8% of a core, against the old build's 8.4 to 9.8. In the herd it took 4.4 to 5.7%, against 6.6 to 6.7. babeld took 0.2 to 0.4%, and BIRD 0.6 to 1.1%.
- In the failure of 7315 the mean excess was 0.75 ms, against babeld's 0.55 and 0.48 for BIRD's Babel. In that of 7313 it was 0.72, against babeld's 0.52.

### BIRD

The lab knows only babeld, so `scripts/bird/babeld` stands in for it. We first gave each run three cores, since BIRD takes so little. That was wrong: its loops multiply packets, and 17 of 18 runs were invalid, with the shaper 60 to 720 ms late. The valid one, OSPF in the failure of 7313, had 2.8; 0; 0; 135, and broke loop freedom.
On eight cores, seed 7315 gave the manual's figures, with 30,000 to 158,000 revisits. Both herds were still invalid, and lost 58% under Babel and 90% under OSPF. We did not find why BIRD loops so much. The Babel settings may be at fault, as they also left a cut triangle dark for over 25 s.

That triangle has round trips of 30 ms and 100 pings a second, on a rig outside this repository. After a silent cut, BGP with BFD was dark for 0.14, 0.18 and 0.17 s, and Babel with its defaults for 20 s or more. Neap was dark for 0.12 and 0.13 s. In a third run it was on the longer path before the cut, which was not traced.

## A thousand daemons

Ten runs of the new build were wanted, and six fitted beside three of the old one. Their order was new, old, old, new, new, old, and then three new.

| seed | 7321 | old | 7322 | old | 7323 | old | 7324 | 7325 | 7326 |
|---|---|---|---|---|---|---|---|---|---|
| a daemon's CPU, % | 1.78 | 1.74 | 1.71 | 1.84 | 1.76 | 1.72 | 1.69 | 1.32 | 1.35 |
| waiting for a core, % | 46 | 22 | 27 | 27 | 43 | 22 | 32 | 12 | 12 |
| the shaper late, p99 ms | 1.55 | 0.59 | 1.00 | 0.51 | 1.52 | 0.52 | 0.97 | 0.40 | 0.47 |

The last two runs took a quarter less processor time for daemons and a sixth less for the lab, so the VM had probably become faster. The old build was not run beside them.
The flaps that the reports name are of returning nodes, at 60.8 to 62.7 s, just after the 10 s that the return excuses. Repair broke by waits of 11.0 and 13.4 s.

**The start.** Among 15 daemons on an idle VM, the mean one ran for 0.225, 0.216 and 0.227 s before time 0. With `--no-kernel-relay` that was 0.036, 0.037 and 0.035, and the old build took 0.043, 0.040 and 0.040. So the kernel's relay costs each start 0.19 s, or about 8 s of 23 cores for a fleet, which matches the slower convergence. That it also causes the flaps at a site's return is a guess.

**Without the kernel's relay,** seed 7323 converged and then collapsed. In its last seconds no packet arrived, daemons did not answer their sockets, and a limit of 200 s ended the lab. This was on another VM, which waited 125 s for its host during the run, and the old build was not run there. It resembles the saturated cores of seed 7314. We suspect the real-time forwarders of starving the control threads, and did not test that.

**The commands** ran on seed 7371, in a valid run that lost nothing. The script then had three rounds, but the run ended during the second, so it now has one. Before that end the second round had 51 ms for `status`, 260 for `why`, and at most 32 for the others. `sla --fleet` exited with 3. This build lacks the fix of [bug 1660](bugs/bug-1660-month-summed-up-twice.md), and `scripts/bench-sla` was not run with it.

Not run: 2,000 daemons, `--outage-probes heavy`, the main job without the kernel's relay, the search's families `crowds` and `rules`, and the commands that read an inventory.

## Forwarding

Rates are in thousands a second, in the order of the rounds. The VM waited 107 s for its host in the hub's third round, which gave most of the worst runs.

| hub | unsealed | sealed | sealed, by the daemon | old | wireguard-go | Nebula |
|---|---|---|---|---|---|---|
| relay | 244, 229, 239 | 185, 207, 134 | 234, 262, 153 | 237, 257, 298 | 36, 40, 25 | 46, 60, 33 |
| ingress | 284, 289, 356 | 250, 307, 199 | 269, 290, 216 | 207, 207, 155 | 83, 95, 79 | 85, 98, 83 |
| egress, twice a round | 136, 136, 141, 141, 165, 164 | 126, 129, 143, 146, 99, 103 | 118, 131, 159, 155, 100, 99 | 143, 136, 161, 154, 120, 104 | 61, 66, 77, 75, 44, 54 | 66, 67, 75, 78, 72, 58 |
| p99 added at half the rate, ms | 1.9, 1.8, 1.5 | 0.9, 0.5, 1.5 | 1.9, 1.5, 17 | 2.2, 2.1, 37 | 6.0, 5.9, 18 | 8.9, 10, 3.5 |

**Egress is not a third slower than the old build's,** as noisy runs had suggested. Its median is level unsealed, and 8% lower sealed. In the two calm rounds both were 2 to 12% lower.
With real neighbours, the sealed hub that relays by `tc` was only 70 to 80% busy, so its lower rate is not its own limit. The kernel relayed 85 to 96% of its packets.

| row | unsealed | sealed | old | wireguard-go | Nebula |
|---|---|---|---|---|---|
| CUBIC, Gbit/s | 6.56, 6.11, 6.27 | 5.60, 5.34, 5.58 | 6.31, 6.25, 6.15 | 3.14, 2.95, 2.77 | 0.88, 0.85, 0.94 |
| for each core | 2.08, 1.88, 2.00 | 1.67, 1.60, 1.66 | 2.15, 2.02, 2.00 | 0.99, 0.85, 0.89 | 0.33, 0.33, 0.36 |
| relayed | 4.84, 4.54, 4.54 | 4.06, 4.25, 4.37 | 5.24, 4.15, 4.49 | 1.66, 1.65, 1.69 | 0.48, 0.39, 0.46 |
| UDP | 845, 791, 797 | 697, 696, 757 | 223, 222, 287 | 351, 329, 366 | 87, 74, 86 |
| relayed | 595, 533, 541 | 472, 416, 422 | 212, 198, 232 | 170, 171, 189 | 84, 79, 81 |
| to a firewall | 222, 234, 238 | 216, 205, 229 | 280, 186, 232 | 362, 317, 353 | 95, 88, 83 |
| idle round trip, relayed, median µs | 159, 164, 174 | 168, 139, 156 | 202, 205, 190 | 560, 583, 556 | 292, 336, 267 |

The row, the busy host and the idle one ran at the same time as BIRD's first runs, on other cores. The old build's first run on the busy host matched only 1,890 of 10,000 packets, and one of the new daemon's matched 9,992. The figures of idle encrypted peers were lost.

## The simulator

Cells are the last minute's p99 excess and the ideal's in ms; % lost from 30 s; the longest outage in s; and what broke.

| seed | `tidewell-faults` | `world-1000` | `shared-fate` | `packet-bound` |
|---|---|---|---|---|
| 7351 | 5.5, 4.5; 0.036; 0.73; 3 stuck | 4.3, 1.5; 0.11; 1.45; 1 flap | 0.8, 0; 0.064; 0.35 | 1.1, 0; 0.019 |
| 7352 | 4.8, 3.1; 0.034; 0.54; 1 flap on the wire | 3.4, 1.6; 0.11; 0.68; 2 flaps | 0.5, 0; 0.061; 0.43 | 1.2, 0; 0.018 |
| 7353 | 3.2, 1.7; 0.043; 0.37; 2 stuck | 3.4, 1.7; 0.11; 0.60; 1 flap | 0.6, 0; 0.085; 0.41 | 0.7, 0; 0.006 |
| 7354 | 6.4, 3.3; 0.041; 0.99 | 3.2, 1.5; 0.13; 0.72; 1 stuck | 0.7, 0; 0.082; 0.39 | 3.3, 0; 0.013 |
| 7355 | 5.0, 2.9; 0.064; 0.49; 35 stuck | 2.5, 1.2; 0.10; 0.55 | 0.5, 0; 0.075; 0.38 | 0.4, 0; 0.013 |

All five runs of `tidewell-churn` were cut off after 800 s on one thread, at 106 to 116 of their 150 s, and gave no report. The old build did not run these networks.
`world-5000` had seeds 7341 and 7342. The first had one severely stuck flow, and the second one severe flap.

With `--seed 7361`, `routes-10k` lost 15.4 Gbit, and 16.6 with its flows starting at 70 s of 200. The new and old builds lost 0.65 and 0.61 Gbit in `site-uplinks`, with a p99 excess of 142 and 135 ms. They lost 0.005 and 0.007 in `cross-traffic`, and 0.007 and 0.008 in `shared-uplink`. None broke a verdict.
The search of the family `peak` had 83 swings, 872 severe flaps, 148 dark flows and 1,704 severely stuck ones. Its longest wait was 161 s. None was traced.
