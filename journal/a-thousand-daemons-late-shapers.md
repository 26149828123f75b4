# Why runs of a thousand daemons are invalid

**Problem.** After protection, tenants, the policy and `neap sla` were added, three runs of `site` in `scripts/bench-fleet` were all invalid: the shapers were 2.3 to 3.6 ms late at p99.
**That is not cured.** No run of `site` below is valid, and `quiet`, `busy` and `probed` were not run. [An earlier file](a-thousand-daemons-headroom.md) has what came before.

## Is it a regression?
We could not tell. With 1,000 daemons, both 55cbd32 and the newer build collapsed on a VM whose cores waited over 1,300 s a run for its host's ("stolen" below).
With 160 daemons on eight cores of a busy machine, one run each showed no rise beyond the noise:

| | 55cbd32 | newer |
|---|---|---|
| forwarding at rest: cores; thousand wake-ups a second | 1.32; 30 | 1.02; 29 |
| control at rest | 0.86; 6 | 0.78; 5 |
| profile samples in those threads at a site's death; at its return | 2,307; 3,898 | 2,578; 4,212 |

## Runs of `site`
Each lasted 76 s on 32 cores, with ten shapers. They are in order.

| VM | shapers | stolen, s | converged, s | late p99, ms | flaps | slow flows | false downs | lost, % | outage p99, s |
|---|---|---|---|---|---|---|---|---|---|
| first | tick; 55cbd32 | 1,622 | collapsed; no summary within 300 s | | | | | | |
| first | tick | 1,306 | 76.9 | 49 | 62,621 | 29,188 | 49 | 2.9 | 29 |
| second | poll | 25 | 21.4 | 1.19 | 12,299 | 232 | 188 | 0.37 | 10.8 |
| second | tick | 67 | 19.2 | 2.24 | 1 | 358 | 0 | 0.10 | 13.1 |
| second | poll | 2 | 14.6 | 0.23 | 3,917 | 0 | 140 | 0.055 | 2.3 by probes, 21 by the logs of next hops |

Repair and Locality broke in all but the last.

- **A bad start decides the run.** After the start of 19.2 s, the fleet still moved 3,700 routes a second to better next hops when the site died, and the machine was already full. After that of 14.6 s it moved 300.
  The first tunnels into the site were then given up a second sooner.
- **The four slow flows that we traced were on short paths.** In the second VM's ticking run they had two or three hops inside a site, within 0.1 ms of the best. They took 1.7 to 3.5 ms, so the excess was spent in hosts and shapers.
- **No one shaper is overloaded.** Each carried 16,000 to 17,000 packets a second at rest, and 20,000 to 23,000 at the return. Waking a daemon's core is about half of its profile.

## The shapers
One run of 1,000 quiet daemons, with 11 s stolen, changed its scheduling every 8 s. A phase inherits the storm of the one before, so only large differences count.

| | mean lateness, ms | packets over 2 ms late, % | p99 excess, ms |
|---|---|---|---|
| as it is, three phases | 0.28 to 0.34 | 0.9, 0.4, 0.0 | 7 to 79 |
| a loop at the least priority on every core; on the shapers' only | 0.26; 0.25 | 0.0 | 4 to 5 |
| loops on every core, and a tick of 0.04 ms | 0.14 | 0.0 | 13 to 97 |
| each daemon pinned to one core, five phases | 0.14 to 0.33 | 0.0 to 1.1 | 105 to 455 |

**Polling at nice -15,** each on a core of its own, took the usual mean lateness to about 0.07 ms. But both runs had long stalls, and gave up live tunnels. We did not find why.
Real-time shapers that polled had stalled too, and our guess that their priority caused it was wrong.

None of these is kept. The shorter tick is the likeliest gain, but has not run without the loops, or through a site's death.

## Kept
`Routes::wants_whole` looked up all 128 prefixes around each unreachable IPv6 address, in two maps, and again for each member of its block. It now skips those that cannot be there.
Searches of maps in the kernel threads took 2.7% of the machine at a return before, and 1.0% after. The first figure is from a collapsed run on another VM, so **the gain is not measured by itself**.
Our first guess, `Routes::defaults`, makes only 18 lookups.

## What is left
- On both VMs the third run had by far the least stolen time, as in most earlier series. Perhaps the host provides memory only at its first use. Using it once beforehand has not been tried.
- In a collapse, laying out and searching the graph takes about 5% of the machine. A late host could make do with an older graph for its optional moves.
- The kernel threads still take 5 to 6% of the machine at a death or a return.
- Asking the eight receive queues whether they are empty, before each tick, is about 9% of the control thread.
