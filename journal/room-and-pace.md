# One model for a link: room and pace

It was built in two attempts. The first cut swings to a third, but left more flows stuck and failed five tests, so it was not taken in. [The second](one-move.md) mended those.
The figures here are of the first, which is called the patch. [The manual](../docs/performance.md) has today's.

## The problem

`link/` grew by one special case for each failing seed. Three symptoms showed that the cases feed each other:

- On `site-uplinks`, trouble that had ended went on for 105 to 132 s, with 2 to 9 flaps. Behind a stage that all tunnels share it took 121 s and 36 flaps.
- On `jitter-spell` a node sent 4,900 to 8,600 kB/s of control traffic. Each link bounded its own padding, and nothing bounded the node's.
- TCP on `varying-line` got 53 to 67 Mbit/s of the 142 that the bare line gives, because one number served both for grants and for pacing.

## The design

- There is one stream of samples. Each gets one verdict (the path's own, pending, congestion or unknown), which cost and health both read.
- There are three experiments. A train shows the line, a trial sends less to learn whose congestion it is, and a probe sends more.
- They give two numbers. *Room* is what grants may promise, and any doubt lowers it. *Pace* is what is let in now, and only congestion sets one.
- The node has one allowance for padding: 1 MB/s with a burst of 16 MB for sound links, and 100 kB/s for links in trouble.
- The hold loses most of its excuses: the owner's count of growth, windows for a jump of delay, and remembered capacities. A flow that has moved stays for 60 s,
  and a relay refuses a claim back onto a next hop that it has just left.

## Results

All are simulated. The table counts seeds that fail, on ranges that were never used in tuning. "Old" is the core of 723cb1e under the new judge.

| | seeds `2000000..2018000`, old | patch | family `hosts`, `2000000..2001200`, old | patch |
|---|---|---|---|---|
| any failure | 792 | 814 | 321 | 248 |
| repair | 14 | 9 | 12 | 4 |
| bounded flapping | 251 | 142 | 257 | 152 |
| locality | 65 | **95** | 8 | **12** |
| no herding | 514 | **629** | 104 | **123** |
| severe: swings | 139 | 42 | 183 | 75 |
| severe: flaps | 112 | 67 | 201 | 101 |
| severe: dark | 5 | 3 | 3 | 1 |
| severe: slow | 2 | **15** | 1 | 1 |
| severe: stuck | 185 | **310** | 65 | **95** |

Neither had a loop or an unsafe restart. The scenarios below were used in tuning, on four networks each, and come from several builds of the patch.

| scenario | old | patch |
|---|---|---|
| `site-uplinks`: time until calm | 105 to 132 s | 0 to 5 s; 25 s in one build |
| `site-uplinks`: peak control | 384 to 1,193 kB/s | 57 to 581 kB/s |
| shared stage: time until calm, loss | 121 s, 2.0 Gbit | under 3 s, 1.0 Gbit (bare: 1.03) |
| `jitter-spell`: peak control | 4,900 to 8,600 kB/s | 100 to 270 kB/s |
| `loss-spell`: loss | 0.53 to 0.62 Gbit | **0.52 to 0.90** |
| `varying-line`: TCP | 53 to 67 Mbit/s | 125 to 138 (bare: 142) |
| `elephant`: loss | 0.74 Gbit | **1.03** |
| `small-peak`: peak control | 394 kB/s | **about 1,050** |

The `tidewell` scenarios, and the daemon's and the lab's tests, were not run on it. `link/` has 4,200 lines and 285 numbers with its switches for experiments, against 4,163 and 359.

## Options tried

Counts are of seeds `0..4800`, each against the build of its time. A difference under about 15 in the total is noise.

| option | result | kept |
|---|---|---|
| the new link under the old hold | 292 fail, against 192; 55 swings | no |
| the old windows for soft loss and jumps | swings 10 to 15, severe flaps 24 to 35 | no |
| no window when a capacity falls or a policer shows | swings 15 to 9, severe flaps 23 to 15, stuck 80 to 82 | **should be next**; earlier it cost 15 stuck |
| a failed detour restarts the hold, or leaves it alone | stuck 124 or 95, against 80 when it ends the hold | no |
| putting off a move that fits only in part | 184 against 169 | no |
| allowing for twice the jitter at the receiver | 227 to 211 | yes |
| joining jammed links that meet the same queue | 246 to 228 | yes |
| waiting 900 ms, not 250, for room for a whole claim | 217 against 227, but a spill after a restart comes 1.4 s later | no |
| stopping filler when another link begins to lose | severe flaps on `resume-behind-a-small-queue` in 2 of 72 draws, from 17 | yes |
| joining links that begin to lose during one probe | stuck there in 2 of 72 draws, from 13 | yes, but it breaks the test of a shared policer |

## Wrong guesses

- **That a train can measure other people's traffic.** One hello's delay is wrong by 30%, and it raised true limits. A train may only raise a suspicion.
- **That a jam is the tunnel's fault.** Behind a shared stage every link repriced itself, and the network never recovered: 4.3 Gbit lost, twice the old figure.
- **That a bound on padding makes it harmless.** Filler within the bound filled a hidden uplink with a 2 ms buffer, and the neighbouring tunnel was called lossy.
- **That a small claim can always be let in.** Allowed on top of the load, small claims add up and fill the line. The allowance must be a fixed share of it.
- **That fewer excuses would cost nothing.** The old core got some flows out of full queues by flapping. Those flows now stay for their minute.
- **That the rewrite could land in one piece.** The allowance, the split of room from pace, and the hold can each be judged alone, and should land so.
