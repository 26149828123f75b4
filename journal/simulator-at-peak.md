# Shapers, classes and picky faults in the simulator

## The problem

The search failed 3% of its networks, while real daemons failed in plain use: behind the kernel's shaper, with games beside
streams, and beside a relay that damaged packets. The simulator could show none of those. Its lines were a queue or a policer
but never both, its meters knew no bursts, services or ended flows, and its default family drew no herd and no priority.

## The shaper

A queue was one number, the backlog. A shaper is the same number, of which the first `bucket_ms` wait for nothing.

To check that, UDP packets of 240 to 1,440 bytes went through `tbf ... latency 100ms` for 12 s, at Poisson times and at
loads that jumped between 0.2 and 3. The same sending times then went through the model. Each row is one run.

| line; bucket | bytes lost: kernel | model | without a bucket | error of a packet's wait, median and p99, ms | without a bucket |
|---|---|---|---|---|---|
| 5 Mbit/s; 16 ms | 45.25% | 45.18% | 45.73% | 0.08; 3.6 | 2.4; 16 |
| 5 Mbit/s; 1 s | 20.36% | 20.35% | 25.91% | 0.07; 2.7 | 2.6; 1,000 |
| 50 Mbit/s; 1 ms | 28.80% | 28.78% | 28.82% | 0.03; 1.0 | 0.23; 1.0 |
| 50 Mbit/s; 100 ms | 19.94% | 19.94% | 24.20% | 0.03; 0.33 | 0.26; 100 |

One difference remains. The kernel limits its queue in bytes, so small packets get into a full one more easily. It loses
2.5 to 6 points fewer *packets* than the model, which drops whatever finds the queue full. Hellos thus fare better in a real shaper.

## Meters

Giving every flow services and an end would have redrawn the results of all older scenarios and seeds, and so hidden what
later changes of the core do to them. The core already has a notion of a flow that stands for many, with no services and no end.
So a flow without a `port` is one of those, and the older families give the same totals as before (100 seeds each of `faults`, `hosts`
and `protected`). Bursts are the closed form of the daemon's ageing sum, and a test compares the two.

A stalling relay and a crash loop needed no new verb: they are a `throttle` with a period of seconds, and `kill` and `start` in turn.

## What the new draws found, before any fix

Of seeds 0 to 999 of `peak`, 325 failed, against about 30 of `faults`.

| repair | bounded flapping | locality | no herding | severe: swings | flaps | dark | slow | stuck |
|---|---|---|---|---|---|---|---|---|
| 56 | 117 | 41 | 214 | 13 | 41 | 20 | 2 | 197 |

Games of high priority had a mean excess of 15.4 ms, with 1.9 ms in the median network. They are at most a fifth of the load, so nearly all of that is avoidable.
Not every failure is Neap's: the judge finds room by a path's mean load, which video in bursts may overflow.
