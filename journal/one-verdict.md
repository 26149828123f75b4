# One verdict for a link, and which of its rules pay

**The problem.** `link/` had 6,401 lines and 400 tuning numbers. `Link::review` wrote eleven fields of `Capacity` and `Health`, most from the other, so nobody could say what followed from a sample. The aim was 4,500 lines and 250 numbers.

**The structure.** A sample now passes capacity, health and the record of relapses in that order, and each gets the findings of the last as arguments. Cost and room read one `Verdict`, and the pace reads the bottleneck through a shared reference. A limit has its source as an enum. The flows' excuses are in `vector/hold.rs` with the routes'. A new policer is passed on as a shift, so no excuse is told by the size of its window any more.

## The ablation

74 rules got a switch. With all of them off, 22 of 271 quick tests failed, and bisection named the rule behind each. The rest went through the slower tests, 600 seeds of each family of the search, the tests of whole nodes, and scripts on real daemons.

| verdict | rules |
|---|---|
| deleted | no room on a lossy tunnel, with its separate room for copies; the policer's window; four exceptions for very slow tunnels; gentle tests, and a ration that followed the delivered rate; a second trial on tunnels with bursts; a lossy policer's exception; the allowance for a deep queue in liveness; three of the estimates of bursts; trains that grew with each miss, came sooner in doubt, or ran during congestion; more frequent ramps under a firm overload; a far host's proven rate; about ten smaller ones |
| replaced by a general rule | the bar for a suspected load, and its rehearsal: see [relapses](relapses.md). The train of a trial, and a limit that restarts when the load falls: see [evidence](evidence-has-ranks.md) |

These were on the list to delete, and stay:

| rule | without it |
|---|---|
| the pace for a flood | the flood keeps out the acknowledgements, and a sound tunnel is given up |
| no room on a flooded tunnel | flows are stuck in 13 of 20 draws of one stored network, against 4% |
| tests beside a failure | 32 tunnels that go dark together are found one by one, which breaks Repair |
| room for small packets | 36 of 60 flows are stuck on a line that is limited in packets |
| the delay of a busy link | a flow stays at 17 ms beside 6, which breaks Locality |
| the ration | the tests keep a line of 128 kbit/s losing 1.3% for good |
| hearsay | not tried again: [bug 927](bugs/bug-927-stored-capacity-keeps-a-line-idle.md) lost 34% for over a minute, and nothing general replaces it |
| the second size of padding | deleted at first. On real daemons a game whose size is dropped among large packets was then drawn back in 4 cases of 4, and dark for up to 8.8 s in place of 2.2 ([bug 121](bugs/bug-121-small-packets-lost-among-large.md)) |
| the test of a new, low limit | no promise breaks, but flows are moved from 10 to 80 ms for a minute in 1 draw of 32 |

**A wrong guess.** Two rules that start ramps for TCP passed every simulated test and the search when they were off. On real daemons TCP then got 12.7 of 19.3 Mbit/s after a dip of its line, and 9.7 of 13 on a varying one. They are back, and have a test. So the simulator's silence does not show that a rule is idle.

**What it cost.** The table counts the seeds that broke any promise, and in brackets those that flapped. The last column is from just before two small fixes.

| family, seeds | 0.4.1 | before | after |
|---|---|---|---|
| `hosts`, 1,200 | 116 (27) | 101 (25) | 114 (38) |
| `faults`, 600 | | 25 (1) | 29 (5) |
| `peak`, 600 | | 187 (57) | 192 (58) |

The flaps may be a real worsening. All of the rise in `hosts` is in its first 600 seeds, the traces showed no common cause, and builds that differ in one idle rule spread almost as widely. One cause was found later: a first policer, passed on as a shift, frees every route across it. Seed 20006 of `hosts` flaps in 11 of 16 draws against 1 before, and in none without its policer. [That is mended](what-excuses-a-change.md). Twelve reference scenarios are alike, and `site-uplinks` has a mean excess of 0.5 ms against 1.8.

One stored network is stuck in 4 of 120 draws before the change and 5 after it, although its test allows one in 400. The test passes only while its first 20 draws are clean. One cause is mended: a trial counted a sample from the tick before its pace was set. The others come from jitter.

**The aim was missed.** `link/` has about 6,390 lines and 373 numbers. The deleted rules were three to twenty lines each, and stalls, the new evidence and the types took back most of that. What is left are mechanisms that a promise or a feature needs: trains, trials, ramps, uplinks, the two hosts' limits, the clocks, the operator's measurements. Another third can go only with some of those.
