# What flows met: `neap sla`

**The problem.** Nobody could say whether last month's p99 was under 50 ms. Receipts had a mean and a maximum over the fastest packet, from one stamp in 100 ms, and nothing by class.
`docs/guide/sla.md` has the rules. Except where figures are given, the options were weighed on paper.

| question | chosen | against |
|---|---|---|
| loss | each packet names its block of 2 s (alternate marking) | running counts are blurred by packets in flight, and have nothing that marks a restart |
| which packets are stamped | all that have room, in 6 to 8 bytes | samples by time miss the tail of a burst, where the worst delay and the drops are. Random samples make loss an estimate. Either gives packets two sizes, which breaks a relay's GSO runs, and a relay of many thin streams would see every packet stamped anyway |
| absolute delay | the virtual clocks, less their known slip | offsets summed from round trips halve a rise in one direction. Wall clocks need NTP |
| gaps | both ends keep a bit for each 8 ms of a block, and the ingress compares them | the egress alone cannot tell a pause from an outage, nor see one that never ends |
| histogram | 70 lines of our own, holding only the buckets in use | `hdrhistogram` allocates from zero up, some kilobytes at this precision, and an egress may hold 65,000 |
| storage | a file for each hour, and a summary of it; postcard, deflate and a CRC | without summaries a month is 50,400 frames. The history's rings are bounded by bytes, not days |
| far site | the `site` in the far node's record | 0.3.0 already writes and announces it, so no configuration changed |

## Beside a game's own record

Four real daemons, with a shaper and the game in one Python process. Three or four such networks shared two cores of a machine whose load was about 70. The game sent 60 packets a second for 29 s.
Each cell has the record first. Spikes are in one direction, and the cut lasts 4 s.

| faults | lost | p50 | p99 | worst | gap, all in ms |
|---|---|---|---|---|---|
| spikes, bursts, a cut with a way round | 21, 21 | 50.57, 50.69 | 80.69, 80.90 | 81.48, 81.20 | 167, 163 |
| the same with none | 286, 286 | 20.71, 20.74 | 80.85, 80.90 | 140.91, 140.45 | 4,151, 4,150 |
| the same, clocks hours apart (the worst run) | 295, 295 | 20.91, 20.74 | 81.14, 80.90 | 144.79, 141.05 | 4,117, 4,114 |
| spikes that reorder, and a sender's pause of 2.5 s | 0, 0 | 20.67, 20.74 | 80.77, 80.90 | 140.80, 140.50 | 117, 116 |
| a lasting rise of 15 ms one way | 0, 0 | 35.68, 35.33 | 37.85, 37.38 | 42.82, 42.40 | 32, 31 |
| protected: bursts and a cut, 47 lost before repair | 0, 0 | 20.77, 20.74 | 51.64, 50.69 | 53.89, 53.40 | 48, 47 |

With a relay or a far end of 0.3.0, all 1,741 packets were unknown, as `old_version`. A killed egress left 119 unknown and 1 lost, of which 5 were really lost.
An ingress that was stopped for 250 ms told a worst delay of 30 ms where the game saw 272, and missed one of 13 lost packets. The device keeps no times, so that minute is only marked `host_late`. A stall of under 100 ms is not even marked.

## Costs

| | without stamps | with |
|---|---|---|
| instructions a packet at both ends together, `scripts/count-instructions` | 6,470 | 6,767 |
| at a relay | 3,659 | 3,802 |

The aim for a relay was nothing. It measures nothing, but parses, copies and encrypts six more bytes. The kernel's share, which is larger, is not in these counts. The first column still counts blocks at the ingress. A shortcut for a lone option gained nothing, and was dropped.

`cargo bench --bench streams`, on the same crowded machine: 17 ns at the ingress and 22 at the egress for one path, 49 to 64 for 16 or 1,024 in turn, and 190 to 260 with three threads that do nothing else on the same paths. Before, these were 10 to 29, and up to 69.
Each run of like packets takes a shared lock. Tables with one writer would save that.

`cargo bench --bench month`: 60 sites with two classes each take 131 MB for 35 days, and a query of all takes 86 to 91 ms. With 300 sites, and traffic in every tenth minute to spare the disk, it was 73 MB and 320 to 387 ms. The files were in the page cache.

## What went wrong

- **Virtual clocks keep their errors.** Routing does not mind, since they cancel between paths. After a step of 4 ms, p50 was 3.8 ms out for good in 7 of 20 seeds, and after a cut of 5 minutes by up to 1.3 ms. Seed 0 showed neither. A skew can really change only with the round trip, so each link now sums its other changes as *slip*, which the ingress takes off. No seed of 30 then failed.
- **A cut looked idle.** A lost node's prefixes lead nowhere at once, and after 10 s the kernel refuses its packets. The node now keeps a list of its destinations, across restarts too. Prefixes also return later than routes, and one seed in 30 missed a packet between the two.
- **A queue that drops its oldest packets** made a hole of 73 ms in the times of sending, while the far end went without for 43. An outage is now capped by the egress's longest silence.
- **Overtaken packets** made a gap of 117 ms that read as 76, since the packet that ended it was not late.
- **A dead far end read as 0% loss for a minute** (bug 721). Blocks settle in order, so the packets that had no route waited behind the one whose report never came. They are now counted at once. Eight seconds after a kill, `ping` had lost 43%, and `neap sla` said 40% and a gap of 5.9 s, where it had said 0% and 4 ms. Beside a time without a route, or packets that were unreported or too large, a loss of none is now shown as unknown.
- The egress never swept its blocks in the first version, and no test ran long enough to tell.
- A cut of over a minute loses the reports of its last blocks, so its gap begins only when the route goes, up to 0.4 s late.

## Left

- The simulator has no blocks, and its `TUNNEL_OVERHEAD` lacks the stamp.
- Full-size packets have no stamp. If `mtu` is set, that includes TCP's. Their loss is not counted either, as the egress knows neither their block nor their class.
- A standing asymmetry cannot be seen without synchronised clocks. One that swaps delay between the directions, leaving the round trip as it was, is taken for slip.

Full-size packets, long gaps and two more wrong answers were mended [later](bugs/bug-658-659-765-766-sla-too-low.md).
