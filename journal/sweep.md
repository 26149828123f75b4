# What if this fails?

## Options
| option | verdict |
|---|---|
| a placement model of its own | not built. Fast, but a second implementation of routing, which would not show holds, herds or wrong capacities |
| one run that cuts and mends each tunnel in turn | not built. Detours and holds last a minute, so each failure would inherit the last |
| a smaller network round each failure | not built. Moved flows push others, so its edge is not known beforehand |
| a simulation for each failure | the first version, and too slow |
| `fork` after one warm-up | not built. It needs `unsafe`, and a child would inherit rayon's pool without its threads |
| **copying one warmed network** | chosen. The routers could already be cloned. The judge is not copied: each future gets a new one, whose time 0 is the failure |

The report could not do the ranking. Its excess is against the best path that is left, so a failure that doubles everybody's delay has none. Its loss leaves out flows
that are cut off. So an observer beside the judge compares each flow with itself.

## Doing less work
`neap-lab sweep tidewell-peak.json.gz`: 100 tunnels of 900 nodes with 40,000 flows, on a virtual machine of 8 cores. The other columns compare each tunnel with the first row's answer.

| | time | p99 added: largest difference | p99 excess: mean | the worst ten |
|---|---|---|---|---|
| a whole simulation each | 23 min 15 s | | 1.87 ms | |
| copies of one warm-up | 7 min 30 s | 0.10 ms | 1.87 ms | the same, in order |
| and each ends once it has settled, after 6 to 9 s | 4 min 31 s | 0.22 ms, of up to 7.5 | 2.16 ms | the same, in order |

No run lost anything for good. So ending early costs 0.3 ms of excess, which the last moves would still win back. For the seven busiest sites it changed the p99 added by 0.26 ms of 11 at most, and the order not at all.
The final version took 4 min 13 s. What is left is a flat profile: half is the core, a tenth the judge, and copying hardly shows.

A wrong guess was that runs settle late because the warm-up is short. After 20 s of it they settled no sooner, and on 30 nodes 70 s moved the larger losses by about a tenth at most. So it stays at 10 s.

The busiest were first chosen by fastest paths. On one network the worst tunnel to lose was not among the first twelve of those, since it carries detours. They are now chosen by their load in the warm-up.

## Against real daemons
30 daemons at a scale of 0.002, so that most tunnels between sites carry 2 Mbit/s. Export at 22 s, sweep every tunnel, then cut the worst at 22 s of a new real run, and compare 10 to 15 s later.
The networks are `generate provider --nodes 30 --sites 6 --tunnels 60 --flows 400 --load 1.3`, with the flows multiplied further. The first version gave these:

| seed, flows | loss: predicted, real | p99 excess in ms: predicted, real | note |
|---|---|---|---|
| 1, × 2.6 | 15.8%, 14.4% | 167, 203 | the real runs were invalid: the shaper was 2.2 and 2.5 ms late |
| 1, × 2 | 7.6%, 5.5% | 204, 201 | |
| `small-peak` at 0.004 | 0.03%, 0 | 16, 22 | 74 of 100 capacities guessed, 71 of them within 10% |
| 1, × 2 | 8.3%, 5.8% | 165, 198 | from here on, loss is exported only for `lossy` tunnels |
| 2, × 2 | 2.2%, 2.0% | 61, 92 | |

The aim was both within a fifth. Each valid run with loss meets it for one figure and misses it for the other. Only the predicted worst tunnel was cut for real, so the order itself is unchecked.

Why, for the second row, with four seeds of the simulator each:

| the simulator is given | loss | p99 excess |
|---|---|---|
| the export | 4.8 to 7.5% | 146 to 204 |
| true capacities | 5.2 to 7.0% | 145 to 205 |
| true flows | 5.2 to 6.4% | 153 to 201 |
| both | 4.5 to 5.6% | 145 to 164 |

So where demand does not fit, chance alone moves the answer by a fifth each way, and taking the worst of 60 picks a high draw. The export adds about a point: learned capacities are 1 to 4% low on
these slow tunnels, perhaps by the control traffic that the simulator then charges again, and flows are 1% high. A mean over seeds would narrow it, at that many times the cost.

A wrong guess: that a tunnel's reported loss could be exported as it is. For some seconds it includes our own overload, at 1 to 23%.

## Two causes
Repeating those cuts showed two separate faults, both on the simulator's side.

- **Loss was noise.** One seed's loss has a deviation of an eighth, and the worst of 60 is a high draw. A small network now takes the mean of eight seeds.
- **The p99 was biased.** On network 2 six seeds gave 62 ± 1 ms, from the export and from the true scenario alike, and real daemons gave 82, 82 and 73. A light flow that the queue holds back waits
  25 to 95 ms, and the model gave each of its packets the mean, 60. The simulator now passes the spread to the percentiles, which gave 80 and 78 for those exports. Locality still goes by the mean: noise there would break its 70 s spells.

Making the real queue hold light flows to 30 ms was not tried. A round of its turns takes longer than that on a slow tunnel, so it would cost fairness.

Then came five networks, three of them new: export, sweep, and cut the worst three times and the next two once. Each cell is loss in % / p99 excess in ms. Runs marked * were invalid, as the shaper was late. No run is left out.

| seed | worst: predicted | real | second: predicted, real | third: predicted, real |
|---|---|---|---|---|
| 1 | 6.41 / 170 | 5.87 / 214, 6.80 / 204, 7.46 / 195* | 5.31 / 202, 5.10 / 227 | 5.04 / 206, 10.42 / 360* |
| 2 | 2.11 / 78 | 1.87 / 60, 1.90 / 62, 1.94 / 68 | 2.11 / 78, 2.43 / 72* | 2.01 / 78, 2.07 / 80 |
| 3 | 0.43 / 190 | 0.65 / 185, 0.56 / 187, 0.97 / 186 | 0.42 / 103, 0.44 / 108 | 0.40 / 144, 0.39 / 147 |
| 4 | 0.91 / 164 | 1.11 / 176, 1.19 / 177, 0.90 / 174 | 0.24 / 168, 0 / 175 | 0.23 / 160, 0.21 / 194 |
| 5 | 13.20 / 94 | 12.92 / 93, 12.59 / 94, 12.54 / 92 | 6.40 / 202, 6.26 / 207 | 5.37 / 129, 4.96 / 128 |

The same at ten times the rates, with `--scale 0.02 --packet-bytes 2000` and the flows × 2.5:

| seed | worst: predicted | real |
|---|---|---|
| 1 | 5.38 / 170 | 6.11 / 215, 6.83 / 205 |
| 2 | 1.74 / 30 | 1.80 / 57, 1.75 / 33 |
| 3 | 0.11 / 92 | 0.08 / 108, 0.12 / 103 |
| 4 | 0.02 / 161 | 0.18 / 177, 0 / 176 |
| 5 | 11.97 / 87 | 12.15 / 98, 12.20 / 127 |
| 6 | 3.81 / 105 | 4.01 / 121, 3.86 / 101 |

Of the 34 valid cuts, 19 have both figures within a fifth: 12 of the 26 of the worst tunnel. The p99 is in 28, and the loss in 20 of the 22 that lost over 1%. In the valid runs the predicted worst was the worst of the three on four networks, and on
network 2 they tie. Two real runs of one cut often differ by more than a fifth themselves.

What is left:
- Network 1's p99 is a sixth low. True capacities and flows move it only from 181 to 187 ms over 16 seeds, so it is not the export. Its slowest flows are on long detours, and why real daemons' are longer is not known.
- Network 2's is now high for one cut and right for another. In the real queue alone, the mean wait of equal light flows jumps about between 4 and 78 ms with their number and load. A lower range would suit these runs, but
  not the [table at 8 Mbit/s](simulator-underlay.md), so the model keeps one range.
