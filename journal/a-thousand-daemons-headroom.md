# Headroom among a thousand daemons

**Problem.** After [the collapse](a-sites-death.md) was cured, `site` still had outages of 3 s or more and a few flaps, and a quiet daemon was no cheaper than 0.3.0's.
**Most targets are still missed.** This file says where the time goes, and what was tried.

Real runs are from a VM of 32 cores. Its cores waited 1 to 368 s a run for their host's ("stolen" below), and that moved the figures more than any change did.
So little was measured alone on real daemons. A star marks an invalid run.

## Where the time goes
At rest the daemons and the lab's senders take about 17 of the 22 cores that the shapers leave. So any event fills the machine, for 4 s at a death and over 10 s at a return.

| a quiet daemon, each second | |
|---|---|
| forwarding thread | 10 ms, in 200 wake-ups. 54 of its packets are hellos, and 4 are beats |
| control thread | 4 to 5 ms, in 19 turns. 16 are ticks |
| sweeper; all other threads | 0.3 ms each |
| links | 61% carry data, and nearly all others rest |

- **The cost is the wake-up for each packet**, about 50 µs. Without any other thread a daemon would still need two thirds of its time, so 60% cannot be had from the control thread.
- A start takes 0.27 to 0.35 s a daemon: 0.17 in the control thread, 0.06 in the kernel thread and 0.04 in forwarding. That alone is 11 s of the daemons' cores.
- **A return comes in waves.** The first daemons are up after 0.3 s, and their news fills the machine. The rest then need 3 to 6 s to start. Their tunnels open settling windows that outlast the judge's 10 s, and those late changes are the flaps.
- At a death, the last tunnels were given up 2.4 s into their silence, with 1.5 s of the node's own grace and only 0.3 s of the dead neighbour's. The failure's own news had raised it.

## Kept
| change | gain |
|---|---|
| `Reach` searches again only if its own tree has changed | 8 searches for 17 in a death and return, among 50 simulated nodes |
| corrections of costs rebuild a large graph less often; the search for long paths waits for the news; the history's snapshot shares pages of lists | the control thread took 4.0 ms a second for 4.7 at rest, in one run each. Later runs on a busier host had 5.5 and 6.4 |
| good news and answers wait for a late host's hello | a third fewer urgent packets of updates and lists |
| the same, with a segment in any of its hellos, and no haste for a third witness of a death | 12% fewer packets without a hello |
| the lab asks the daemons side by side whether they have converged | none shown |
| `run.unrouted_s` times outages by the logs of next hops | a relapse of routing between two probes now counts. One of a detour, or of a queue, can still be missed |

The third and fourth rows are from 250 simulated daemons on four cores, with the grace of a fleet of 1,000.
With the first two rows, 45 of 1,000 seeds of the search failed, for 46. With the next two and the quarter of grace below, 55 of 1,500 failed for 53, and Repair in 2 for 3. Of 2,100 with hosts it was 204 for 204, with flaps in 58 for 51 and Repair in 2 for 1.

## Removed
| design | result |
|---|---|
| "Ask for a short time slice for forwarding", undone by "Give forwarding the usual time slice again" | 15.9 ms a second in the two main threads for 13.5, and twice the control thread's switches. No delay fell |
| "Let shapers that have cores of their own poll", undone by "Let shapers sleep between ticks again" | Wrong guess: that sleeping was half of a shaper's cost. It is 27 µs or more for each packet. Six collapsed, seven were late, and no run of eight was valid |
| "Gather prefixes into blocks even if they trickle in", undone by "Gather prefixes only in a backlog again" | the kernel thread's start took 72 and 74 ms, for 57 to 78 |
| new grace counts a quarter against a silence, and a stall only pauses a long one: in "Send fewer packets and find failures sooner on a late host", undone by "Give a silent neighbour all of a late host's grace again" | simulated outage p99 of 1.7, 2.2 and 1.7 s for 2.2, 2.4 and 2.2. But two real runs with stolen time gave up 524 and 434 live tunnels, where no run without it had over 2. The cause is not proved |
| a segment in any hello, on every host | 34 of 1,000 seeds failed for 49, and 1 flapped for 10. But relief stuck in 5 of 80 runs of `stuck-half-a-move-spends-the-hold`, and a test of repeated outages failed. It is worth another look |

## Every run
| build | case, s | stolen, s | converged, s | CPU, % | p99 excess, ms | flaps | lost, % | outage p99, s |
|---|---|---|---|---|---|---|---|---|
| before | quiet, 30 | 25\*, 22, 12 | 17.2, 13.7, 13.0 | 1.74, 1.66, 1.59 | 13, 6.5, 7.4 | 0 | | |
| before | site, 65 | 220\*, 115\*, 12 | 18.8, 18.9, 17.3 | 1.84, 1.81, 1.64 | 268, 214, 175 | 1,643, 659, 2 | 0.33, 0.28, 0.11 | 9.9, 3.0, 3.8 |
| fewer searches; six shapers poll; with the short slice and without | quiet, 18 | 1\*, 6\* | 14.7, 11.9 | 2.58, 2.46 | 180, 132 | 1, 0 | | |
| nine sleep, short slice | quiet, 18 | 55\* | 15.4 | 2.09 | 32 | 0 | | |
| seven poll; with the short slice and without | site, 62 | 25\*, 48\* | 16.8, 14.9 | 1.78, 1.65 | 126, 109 | 1, 1 | 0.18, 0.14 | 4.6, 2.05 |
| eight poll, short slice | site, 30 | 26\* | 17.5 | 1.79 | 107 | 0 | | 4.2 |
| all but the short slice; eight poll | quiet, 30 | 129\* | 20.1 | 1.77 | 32 | 0 | | |
| the same; nine poll | site, 85 | 368\*, 124\* | about 17, 18.1 | ?, 1.64 | 605, 316 | some, 29,313 | ?, 0.17 | 13 or more, 3.7 |
| all that was kept, and the quarter of grace | site, 80 | 2,121, 157\*, 23 | cut off at 400 s, 18.2, 15.7 | 1.78, 1.51 | 209, 108 | 18,048, 0 | 0.11, 0.03 | 3.5, 2.7 |

Repair broke in the runs with 220, 115 and 368 s stolen. In the one with 124 a shaper stood still for 856 ms.
The last two broke Locality, with 61 and 2 flows. In the very last, the next hops were mended in 1.1 s at p99, so the rest of its 2.7 s is something that they do not show, such as detours or dropped packets. Look there next.

## What is left
- **Hellos that wake nobody.** The kernel could steer those that can wait to a socket which the control thread reads at its tick. That is a quarter of the forwarding thread's wake-ups. It needs the count of data as of each hello's arrival.
- A restarted daemon's turns are not bounded, so it greets a further neighbour only after it has read the tables that wait.
- A death and return still make about 145,000 changes of route.
- The simulator collapses too, with 50 daemons on a core of `speed` 0.024. At 0.036 one run of two broke safe restart (bug 480: the gate's wait of 6 s runs out; 3 s more for a late host still left 4 to 7 of 8 restarts early, against 6 to 8); 0.3.0 did so only at 0.024. At 0.06 a build without grace gives up about 50 live tunnels, and this one none. But it loses 0.003% there, and the test allows no loss. So the test still runs only at 0.12, where it passes even without grace: **nothing quick guards against the collapse yet.**
