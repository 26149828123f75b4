# What if this fails?

## Options
| option | verdict |
|---|---|
| a placement model of its own | not built. Fast, but a second implementation of routing, which would not show holds, herds or wrong capacities |
| one run that cuts and mends each tunnel in turn | not built. Detours and holds last a minute, so each failure would inherit the last |
| warming up once, and forking | not built. About three fifths of a run is before the failure, so this is the next step if sweeps are too slow. It needs a fork beside rayon's threads, or a judge that can be cloned and given a new event |
| **a simulation for each failure** | chosen |

The report could not do the ranking. Its excess is against the best path that is left, so a failure that doubles everybody's delay has none. Its loss leaves out flows
that are cut off. So an observer beside the judge compares each flow with itself.

`sweep --busiest 11` on `tidewell-peak` (900 nodes, 40,000 flows) took 733 s of processor time for its 12 runs, on a busy machine. So 100 tunnels would take 10 minutes on 12 free cores,
with 15 GB. That whole sweep has not been run.

## Against real daemons
30 daemons at a scale of 0.002, so that most tunnels between sites carry 2 Mbit/s. Export at 22 s, sweep every tunnel, then cut the worst at 22 s of a new real run, and compare 10 to 15 s later.
The networks are `generate provider --nodes 30 --sites 6 --tunnels 60 --flows 400 --load 1.3`, with the flows multiplied further. Every run that was made is here.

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
