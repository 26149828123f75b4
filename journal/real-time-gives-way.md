# Real time gives way to a late control thread

**The problem.** [The release's figures](figures-of-0.5.0.md) had three results that were worse than those of d18e2f61. Thirty daemons on eight saturated cores lost 39 and 45% against 8%. A thousand daemons broke a promise in half of their runs, as a site returned. And without the kernel's relay that fleet collapsed.

**The cause.** A forwarding thread kept real time while it took under half of a core. Thirty threads that each take a ninth of one all pass that test, and together leave the control threads nothing. The rule was meant to keep them from starving those, but asked the wrong thread.

**The design.** The core already knows when its host is short of processor time, since it then asks its neighbours for grace. It now tells the plane, and the forwarder runs as an ordinary thread for as long as that lasts. That needs no new constant. One stall is not enough, except while many routes settle. The stand-in keeps real time.

## The options

Each is one run, on a VM of 32 cores with Linux 6.18. The four series of seed 7314 ran side by side, on eight cores each. Cells are p99 excess in ms and % lost, and a star marks an invalid run. Every run broke flapping, Locality and herding. Those of the failure broke Repair too, but for the last row's.

| `scripts/bench-peak` | peak | failure |
|---|---|---|
| d18e2f61 | 1,517; 22\* | 1,295; 18 |
| real time under half of a core | 2,556; 57\* | 3,422; 65 |
| and only while the host is not late (kept) | 312; 0.8\* | 444; 1.4\* |
| never real time (`chrt --batch`) | 155; 0.14\* | 123; 0.12 |

| 1,000 daemons, seed 7323, all valid | converged, s | outage p99, s | rejoin p99, s | p99 excess, ms | flaps |
|---|---|---|---|---|---|
| real time under half of a core | 22 | 2.2 | 7.1 | 4.2 | 24 |
| kept | 23 | 1.3 | 3.1 | 33 | 0 |
| kept, without the kernel's relay | 12 | 1.1 | 4.9 | 167 | 175 |

So a full machine pays with delay: 33 ms in place of 4, where d18e2f61 had 93 on that seed. We took that, because the promises rank above the delay, and a site's return no longer took most of Repair's time.
Never using real time is better still on saturated cores. But it gives up the gain on a busy host, where a daemon's relay added 3.9 ms without it, and the stand-in too. It was not tried on a thousand daemons. The batch policy also changes how threads wake, so that row is not only about real time.

## Wrong guesses, and what is not known

- We first blamed the verifier for the slow return of a site. It does cost 0.18 s of each start, and so most of the fleet's slow start, but the return was quick again without any change to it.
- A first comparison, on a machine that was busy with other daemons, lost 69 to 86% in every series and showed nothing.
- One run of each is little, and the seeds were those that had shown the fault. The busy host, forwarding and the main job on idle cores were not timed again. A host that is not late runs as before.
- A busy host that stalls twice for 60 ms loses real time for at least 16 s. A thread that takes over a quarter of a core does not get it back.
