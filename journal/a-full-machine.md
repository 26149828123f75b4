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
15cc5a1 in turn with 1788d2f, on 900 daemons: 0, 0 and 0 flaps against 85,668, 0 and 0, and a p99 excess of 18.6, 8.8 and 11.2 ms against 48.0, 5.8 and 33.3.
It takes more CPU and converges later. Losing a site failed in all three runs. Three of the six quiet runs were invalid.
