# Finding a dead neighbour in 0.2 s, on 12 kB/s

## The problem

At 10% loss a false alarm must be rarer than once in 10^8 tries, so at least eight packets must go missing. Eight in
0.2 s is 40 a second. On 15.5 tunnels that is 33 kB/s of the smallest packets, against a budget of 12.

## Options

These were weighed by arithmetic; only the last was built.

| option | detection, for one-way delay d | quiet cost per node |
|---|---|---|
| 40 beats a second everywhere | 0.2 s + d | 33 kB/s |
| 10 hellos a second, dead after 8 | 0.8 s + d | 12 kB/s |
| 5 hellos a second, then a burst of probes | 0.4 s + 3d | 6 kB/s |
| the same, with beats only where there is traffic and only in ticks without data | 0.2 s + d where it matters | 6 kB/s and a little |

Probes alone lose on exactly the tunnels that matter, the long ones. Traffic nearly always runs both ways, so it
serves as the beats: `tidewell-quiet` needed 7.8 kB/s in the first simulation, and `tidewell-faults` had an outage of
0.22 s at the median and 0.29 s at p99.

The sender, not the receiver, says how long a silence proves it dead. It alone knows whether it is beating, and how
many of its packets are lost.

## What went wrong

- **Unacknowledged is not dead.** The search put 1.8 Gbit/s on a 20 Mbit/s tunnel. Data proved life, but 99% of the
  control packets were lost, and the epoch ended every 10 s. A link whose hellos go missing while the neighbour is
  heard now repeats them every tick, and a crowded link gets 20 s more to acknowledge.
- **The quick retries that came with that fix** nearly sank 900 daemons on one machine, where silence meant a busy
  processor and not loss. They now need evidence of loss. See `nine-hundred-daemons.md`.
- **A sudden 60% loss can still be taken for death** before it has been measured: 0 to 3 times in a run of `rough`.
  Traffic should leave such a tunnel anyway, and we left it.

## Shunning

Terms were first 5 to 40 s. A term that ends after the settling window makes every returning route spend its hold, and
when two end seconds apart, the first move blocks the second for a minute. Flows sat on paths 13 to 43 times too slow.
Terms are now 2.5 to 20 s, and a route leaves a shunned tunnel outside a window only for a path that is really shorter.
A longest term inside the window would cure the rest, but would not keep traffic off a tunnel that fails every 10 s. So a term now passes
6.5 s only as far as the tunnel's recent lives call for; `locality.md` has the numbers.
