# A stand-in for a late host

**The problem.** With [the kernel's relay](relaying-in-the-kernel.md), 1,000 daemons took 7 to 13 s to repair a site's death, and the simulator 0.5 s.

## Where the seconds went

Routing was not to blame. The change logs of one run, on a shared machine, show the dead site's tunnels being suspended between 0.8 and 5 s after its death, with repairs following at once. The outage was 3.5 s at the median and 5.0 s at p99.
Among 150 daemons we logged the state at each suspension. Each had waited for its grace, and both ends had 0.3 to 2.5 s of that.

- A stall earns eight times its length in grace, which stays whole for 16 s. So the stalls of the start still count at 20 s.
- The failure's own news raises the grace of the nodes that have yet to notice it.
- Only the control thread was late. It waited for a core for a sixth to a half of the time, and the real-time forwarder for a thousandth. That is our guess at why 0.4.1 did better: its two threads shared the wait.

[Less grace](a-thousand-daemons-headroom.md) had been tried, and gave up live tunnels. So the evidence of life now comes from a thread that is not late. [The protocol](../docs/wire/protocol.md#liveness) has the rules.

## What it gains

In the core's test, routes leave a late host 0.59 s after its death, against 1.5 s. These are all the runs of the final design that reached a site's death. They are of 600 daemons, on an otherwise idle VM of 32 cores. Both were invalid for a late shaper, and no run without the stand-in stands beside them.

| converged, s | median grace at the death, s | outage p50, p99, s | flaps | live tunnels given up | a daemon's CPU |
|---|---|---|---|---|---|
| 10.9 | 0.6 | 0.81, 1.55 | 0 | 2 | 1.37% |
| 12.4 | 0.7 | 0.67, 1.10 | 369, at the return | 0 | |

**The aim of 1 s is missed.** The last suspensions are of long tunnels that were resting. They wait for news to wake them, and then for a round trip of pings.

**1,000 daemons were not shown to work.** On that day's VMs the start alone took 42 and 43 s before these changes, and 34 and 48 s after them, where 438a60ac had taken 12 s on another day. The one full run started in about 58 s, and collapsed under its traffic. It seems to have been those hosts: on another machine, in one pair of runs, c3a92596 started in 17.4 s and a build with these changes in 14.3 s. On the shared machine, which was far busier, c3a92596 started in 18 s, and this design's forerunners in 18 to 30 s.

## What failed

Seven runs of 1,000 daemons with forerunners of this design ended without a report, in up to 220 s. So did one without a stand-in. The VM's host stole over 100 core-seconds in all but one of them.

- **Counting the beats.** They overtake a hello that has been written and not yet sent, which probably passed for loss. Neither end counts them now.
- **Taking the start of a turn for proof of its hellos.** A turn can lose its core before it sends. Together with the next fault, that gave up 1,900 live tunnels.
- **No time for the answer to a ping.** A stand-in answers none, so a link that has just woken must wait for its next beat.
- **Beating always.** A start took 23 s against 18 s, and 0.42 s of each daemon's CPU against 0.32, in one pair of runs. So the promise is now withdrawn in a lasting overload.
- **Built-in tunnels** have no stand-in, as a late thread may hold the lock that sending takes.

## Less work

Only the loader's gain was measured by itself. The other figures are each cost's share of a profile.

| change | what it cost |
|---|---|
| the relay is loaded without the kernel's type information | two thirds of the loading. A daemon's peak memory fell from 43 to 29 MiB |
| a prefix's range is found without walking its neighbours | over a core among 1,000 daemons, while prefixes came or went |
| a route no longer waits for a shorter path on the map | 14% of a late control thread, in rebuilding the graph |
| idle routes' small moves wait while the host is late | part of another 16% |
| hellos wake the forwarder in proportion to the host's packets | up to 40 of its 90 wake-ups a second |
| an epoch may begin on an echo that was held for long | about 200 tunnels given up in one slow start |

What remains is flat, and follows the number of wake-ups: 80 µs for one of the forwarder, and 240 µs for a turn of the control thread, with cold caches. Records and maps were under a tenth of the control thread's start, so they are not sent in bulk. A start changes each route 3.3 times.

## A soak

Twelve daemons met a fault every 15 s for 55 minutes, on one busy core. The six that never restarted had 3.5 MiB of anonymous memory after 5 minutes, 3.8 after 30 and 3.9 after 47. So it still grew by about 4 KiB a minute, and ever more slowly. The run was invalid for a late shaper, and broke flapping and Repair, which we have not traced.
