# Steady on a full machine

**Problem.** 900 daemons play `tidewell-quiet` at a hundredth of its rates on a VM of 32 cores. They take 16 cores and the lab 10, so any storm of news
fills the machine, and nearly all excess delay is then waiting for a core. With the new hold they no longer flapped, but the storms went on.

Figures are single runs of 40 to 70 s. The VM's own waits for its host varied a hundredfold between runs, and the worst runs had the most.

## Causes
We logged each change of a cost with the term that had changed.

| term | what happened | cure |
|---|---|---|
| queues | Hellos met about 0.2 ms more when the machine was busy: thousands of changes, and up to 67,000 moves in 5 s | a queue shorter than the host's recent lateness raises no cost |
| slow hosts | Dozens of nodes found themselves slow before their neighbours had reported the same: 96,000 moves in 5 s | the charge needs seven slow seconds on end |
| skews | Clocks that were set in the storm of a start made even links seem skewed: up to 14,000 changes | a late host listens for longer |

## Options

| build | converged, s | steady p99, ms | CPU, % | kept |
|---|---|---|---|---|
| news with the hellos, and no cure | 9.0 to 19.0 | 8 to 500 | 1.83 to 2.03 | |
| no queue ever counts, and no host is charged | 8.1 to 9.8 | 8 to 13 | 1.74 to 1.91 | no: Locality needs both |
| that, with news in packets of its own | 10.7 | 12 to 22 | 1.92 | no: 73 turns a second against 28 |
| the first two cures | 8.3 to 11.6 | 6 to 9 | 1.73 to 1.76 | yes; they were not measured apart |

With the longer listening, false skews came in none of five starts of 1,000 daemons, against two of three. Leaving resting links asleep on a late host gained no more than the noise
(13,629 flaps against 16,101 when a site dies), and was dropped. Looking less often while forwarding is behind took the control thread from 240 wake-ups a second to about 85, together with other changes.

## Result
Commit a443597, which lacks the longer listening, in turn with 1788d2f: `scripts/bench-fleet` with `DURATION=100`. In a run marked invalid the lab fell behind.

| build | converged, s | flaps | p99 excess, ms | CPU, % | broken |
|---|---|---|---|---|---|
| 1788d2f | 13.2 | 35,185 | 33.8 | 1.89 | flapping, repair, locality; invalid |
| a443597 | 10.9 | 0 | 9.1 | 1.77 | flapping, locality |
| 1788d2f | 8.0 | 0 | 6.2 | 1.58 | repair |
| a443597 | 10.0 | 0 | 14.4 | 1.83 | invalid |
| 1788d2f | 8.0 | 0 | 11.0 | 1.68 | repair, locality; invalid |
| a443597 | 9.7 | 0 | 19.6 | 1.85 | flapping, locality; invalid |

So the tables never flap, but the daemon does not beat 1788d2f in delay, CPU or convergence. The details of the two breaches of flapping were lost. Earlier runs had single swings of about 2 s,
which we take for false suspicions of a link, without proof.

Beside 64 busy loops, one run with the first two cures had no flap and no loss, and was back at 7 ms within 5 s.

## What is left
- **Losing a site fails.** Three runs of 1,000 daemons had 5,990 to 7,370 flaps, lost 2.6 to 4.7%, and left flows dark to the end. The simulator keeps every promise there.
  The lab's probes of outages add up to 75,000 packets a second and fill the machine, and each loss brings more probes. With a tenth of them, flows were dark for 2 to 9 s, but the flaps stayed:
  retracting the dead site took all of its 30 s. We suspect the gap between small segments, which grows with grace, and did not test that. The history's thread also takes up to 0.4% of a core in each daemon then.
- **CPU.** Forwarding takes 1.2% and control 0.4%, in a flat profile of cold wake-ups. The kernel's search for a route and a source address in each send is about 9% of that.

## Wrong guesses
- That grace tells a late host. It fades by halves, so it stays above zero for over a minute after any stall.
- That the charge could be delayed without any other effect. `neap status` showed the charge, so for three seconds a host denied what its neighbours said of it.

## The final runs
`scripts/bench-fleet` on an idle VM of 32 cores, with the lab of 15cc5a1. Each round ran 1788d2f and then 15cc5a1. `quiet` and `busy` played `tidewell-quiet`. The cores were not kept awake.
"Late" is the shaper's p99 lateness, and a run with over 2 ms is invalid. Moves and excess are of the last minute. No packet revisited a node in any run.

| case | build | converged, s | flaps | swings | moves | false downs | p99 excess, ms | lost, % | CPU, % | waiting, % | late, ms | broken |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| quiet, 100 s | 1788d2f | 10.1 | 85,668 | 0 | 13,192 | 42 | 48.0 | 0.04 | 1.77 | 12.5 | 2.85 | flapping, repair, locality; invalid |
| | 15cc5a1 | 10.8 | 0 | 62 | 1,245 | 0 | 18.6 | 0 | 1.84 | 10.6 | 2.98 | flapping, locality; invalid |
| | 1788d2f | 6.8 | 0 | 0 | 34 | 0 | 5.8 | 0 | 1.56 | 2.4 | 0.83 | repair |
| | 15cc5a1 | 9.5 | 0 | 0 | 22 | 0 | 8.8 | 0 | 1.76 | 6.4 | 0.95 | |
| | 1788d2f | 7.2 | 0 | 0 | 2,943 | 0 | 33.3 | 0 | 1.65 | 6.1 | 2.80 | repair, locality; invalid |
| | 15cc5a1 | 9.6 | 0 | 1 | 822 | 0 | 11.2 | 0 | 1.81 | 9.2 | 1.39 | flapping, locality |
| busy, 80 s | 15cc5a1 | 8.9 | 377 | 0 | 777 | 2 | 48.5 | 0 | 1.68 | 10.4 | 0.73 | flapping |
| | 15cc5a1 | 10.1 | 0 | 0 | 3,174 | 0 | 71.4 | 0 | 1.82 | 16.1 | 2.79 | locality; invalid |
| | 15cc5a1 | 9.3 | 0 | 0 | 225 | 0 | 97.6 | 0.03 | 1.78 | 14.8 | 3.15 | locality, herding; invalid |
| site, 80 s | 15cc5a1 | 12.7 | 6,677 | 0 | 24,673 | 12 | 921 | 5.67 | 1.80 | 84.4 | 0.83 | flapping, repair, locality, herding |
| | 15cc5a1 | 13.7 | 6,170 | 0 | 21,039 | 0 | 1,163 | 9.27 | 1.79 | 95.6 | 2.07 | the same; invalid |
| | 15cc5a1 | 15.7 | 5,808 | 0 | 24,366 | 7 | 951 | 6.88 | 1.77 | 89.3 | 1.24 | the same |

- **Quiet.** In the one round with two valid runs, 1788d2f won in delay, CPU and convergence. Nearly all excess is time in hosts. The path's part has a p99 of 0.75 to 0.88 ms, against 1.29 to 1.54.
  The swings that we saw came back after 6.1 and 3.7 s. Locality broke for 4 flows and 1. Both times it named `mia-07 > mia-12`, at 2.7 and 3.9 ms beside 0.54, as it did in two busy runs.
  1788d2f broke repair by pairs without a path at 10 s.
- **Busy.** The script gives a recovery of 0 s each time, but its yardstick is the worst second before the loops, which reached at least 30, 98 and 21 ms.
  The p99 excess 2 s after the loops was 8, 26 and 17 ms, after 5 s it was 7, 13 and 13, and after 20 s it was 6, 7 and 9. The first of the 377 flaps came 2 s into the loops.
- **Site.** 9,427, 13,542 and 11,404 flows were hit. Their outages had a p50 of 26, 28 and 24 s, and a p99 of 38, 30 and 52 s. At the end 612, 1,995 and 142 were still dark.

### Why losing a site fails
This is from two runs of 7264efc on a slower VM. It had only 10% idle before any event. Then it saturated, because the lab's probes of outages add up to 75,000 packets a second.
The dead site's routes, 16,000 over the whole fleet, were withdrawn at only about 150 a second, so that took all 30 s.

The likely reason is that a node withdraws only when all its feasible neighbours have. Withdrawal thus walks the whole depth of the feasibility order, one hop at a time.
A hop takes 0.3 to 0.5 s on a saturated machine, against about 10 ms in the simulator. Meanwhile nodes make "better" moves among dead routes, which count as flaps.
A flooded notice that a node is dead would cut that, and was not built.

## Against earlier versions
The lab of 4e715d1 ran both scenarios side by side on a VM of 32 cores, and each build in turn:

```sh
taskset -c 0-19 neap-lab run herd-sessions.json.gz --scale 0.1 --duration 100 --neap BUILD
taskset -c 20-31 neap-lab run small-faults.json.gz --scale 0.02 --duration 130 --neap BUILD
```

The comparison with 723cb1e came first, and **all its runs are invalid**: the VM's cores waited for their host. In the order of the runs that was 1,232, 1,538, 638, 978, 219 and 671 s in all, so 4e715d1 had the worse share of each round.
We cannot tell whether that was chance or its own doing. A valid repeat is at the end of this section. The one with f282650 had another VM, with its cores kept awake through `/dev/cpu_dma_latency`. It waited 1 to 7 s, and all its runs are valid.
So the two comparisons cannot be set beside each other.

| `herd-sessions` | Gbit lost | p99 excess from 30 s, and in the last minute, ms | flaps | outage p50, p99, s | late, ms | broken |
|---|---|---|---|---|---|---|
| 723cb1e | 2.43 | 222, 211 | 1,513 | 4.56, 40.1 | 60 | flapping, repair, herding; invalid |
| 4e715d1 | 1.82 | 312, 314 | 0 | 0.42, 39.6 | 115 | repair, herding; invalid |
| 723cb1e | 0.33 | 108, 102 | 2 | 0.94, 0.97 | 18 | flapping; invalid |
| 4e715d1 | 0.37 | 161, 92 | 0 | 0.32, 0.51 | 23 | invalid |
| 723cb1e | 0.32 | 80, 54 | 0 | 0.25, 0.27 | 8.8 | invalid |
| 4e715d1 | 0.41 | 117, 59 | 0 | 0.25, 0.33 | 13 | invalid |
| f282650 | 2.61 | 108, 108 | 49 | 0.26, 0.27 | 0.40 | flapping, repair, herding |
| 4e715d1 | 0.22 | 18, 13 | 0 | 0.25, 0.27 | 0.34 | |
| f282650 | 1.35 | 106, 106 | 4 | 0.27, 0.28 | 0.33 | flapping, repair, herding |
| 4e715d1 | 0.13 | 18, 12 | 0 | 0.14, 0.27 | 0.32 | |
| f282650 | 1.61 | 109, 110 | 5 | 0.26, 0.26 | 0.34 | flapping, repair, herding |
| 4e715d1 | 0.16 | 23, 15 | 0 | 0.23, 0.25 | 0.31 | |

| `small-faults` | Gbit lost | p99 excess from 30 s, and in the last minute, ms | flaps | outage p50, p99, s | late, ms | broken |
|---|---|---|---|---|---|---|
| 723cb1e | 0.073 | 101, 84 | 13 | 1.06, 3.83 | 24 | flapping, locality, herding; invalid |
| 4e715d1 | 0.193 | 357, 335 | 0 | 3.44, 24.6 | 35 | repair, locality, herding; invalid |
| 723cb1e | 0.012 | 48, 38 | 0 | 0.32, 0.73 | 8.1 | flapping, locality; invalid |
| 4e715d1 | 0.025 | 121, 28 | 0 | 0.38, 4.16 | 13 | locality; invalid |
| 723cb1e | 0.011 | 23, 27 | 0 | 0.10, 0.73 | 3.1 | invalid |
| 4e715d1 | 0.011 | 26, 6.5 | 0 | 0.17, 0.55 | 4.1 | locality; invalid |
| f282650 | 0.015 | 9.2, 8.5 | 1 | 0.23, 0.66 | 0.32 | flapping, repair |
| 4e715d1 | 0.009 | 5.6, 5.6 | 0 | 0.09, 0.53 | 0.31 | |
| f282650 | 0.016 | 4.2, 5.6 | 2 | 0.24, 0.66 | 0.30 | flapping, repair |
| 4e715d1 | 0.009 | 4.5, 5.0 | 0 | 0.09, 0.54 | 0.30 | |
| f282650 | 0.015 | 4.2, 6.5 | 0 | 0.23, 0.59 | 0.29 | repair |
| 4e715d1 | 0.009 | 4.1, 4.5 | 0 | 0.08, 0.64 | 0.29 | |

In the valid runs of 4e715d1 the crash sets the outage's p99: 0.54 to 0.73 s, against 0.10 to 0.12 for the cut and 0.28 to 0.29 for the one-way cut.

f282650's change log names no next hops, which the present lab uses to judge tables. All its breaches of repair are pairs without a path in those tables, so they may be the lab's misreading, and its flaps are less certain too.
Loss, delay, outages and herding come from the wire.

### The repeat against 723cb1e
It ran on a third VM with its cores kept awake, and the failure ended at 116 s. All twelve runs were valid, and [another entry](figures-of-4e715d1.md#against-earlier-versions) has their figures.
The herd's outage p99 was 0.9 s in each run of 4e715d1, against 0.15 to 0.27, though less was lost in all. Other runs of the same build had 0.28 to 0.92 s. We did not find the cause.
