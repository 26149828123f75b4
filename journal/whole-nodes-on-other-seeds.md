# The tests of whole nodes, on other seeds

Covers bugs 815 to 820, which a Claude model found. The tests of whole nodes run with one seed. On 45 others three of them failed, and on 200 two tests of detours.

| bug | test | cause | failing seeds, before | after |
|---|---|---|---|---|
| 815 | a connection that backs off leaves a dark path | its own first losses became the path's usual loss | 7 of 45 | 0 of 60 |
| 816 | a thin flow whose size is dropped | lost padding passed for a policer | 6 of 45 | 0 of 36, with the test divided |
| 817 | two restarts beside a detour | a shaper's bucket sped up a short train | 9 of 200 | 4 of 300 |

## 815: a silent flow explained its own silence
The interval in which a flow fell silent was left out of the usual loss only while it was among the last four. Urgent polls come every 0.7 s, and each adds an interval if another flow arrives. The usual loss then read 5%, four lost tries were no proof, and Repair's 10 s passed. Sixteen intervals are now kept.

## 816: padding alone was lost
Padding copies the size that is lost, at 50 packets a second. The trial for a policer then cut the tunnel by a quarter, and dropped 33 packets of sound flows. A trial now needs loss of other packets too.

The guess that this would mend the test was wrong: the same seeds failed, since the tunnel's own check then found the fault and moved all flows. So the test now lets padding pass, and a second drops it. That one failed on 30 of 30 seeds without the fix, and on none with it.

Traffic also returns more seldom to a tunnel that is out every other second. It did in one seed of forty, and the first is now 328.

## 817: trains overflow a queue of 20 ms
A bucket of 4,096 bytes passes three of eight cars at once. A line known to carry 750 kB/s then seemed to carry at least 1,000. Another train followed 25 ms later, or a ramp began above the line's rate.

| option | failing seeds of 300 | verdict |
|---|---|---|
| **a short, uneven train does not overturn an exact rate** | 4 | chosen |
| a train's queue counts as standing until a hello finds it gone | 5, and 1 with the first | dropped: it failed two tests of capacity and one of relief |
| the same only on a line that is unmeasured, with the first | 4 | no gain, and still failed the test of relief |
| a train's queue does not count as jitter, with the first | 4 | no gain, and failed a test of capacity |

In the remaining seed that was traced, a new daemon measured 3 ms of jitter among its own trains, and sent longer ones.

With and without the fixes of 816 and 817, the same 22 of the search's first 600 seeds fail. None of the three fixes was run on real daemons.

## Not fixed
- **818.** The restart beside overloaded and narrow tunnels loses 2 to 11 packets on about one seed in sixteen, before these fixes and after. It was not traced.
- **819.** Since every packet has a stamp, a protected packet of full size crosses its first tunnel in two pieces, as its copy already did. Of 2% loss about 0.2% is left, which is its test's limit. That fails on 21 of 36 seeds, and did on none of 45.
- **820.** `flap-own-overload-taken-for-failure` swings in 19 to 21 of 400 draws, where its test lists 1% and fails from 20. In the three that were traced, a policer that is offered ten times its rate is judged lossy a second time, and the flows leave again. [It was mended later](bugs/bug-845-a-lossy-policer.md).
- Two tests of known issues did not show theirs on one seed of 36 each: catching up on a nearly full tunnel, and a lossy tunnel between a leaf's gateways.
