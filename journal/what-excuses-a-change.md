# What excuses a change within the hold

## A first policer (bug 1452)

**The problem.** Version 0.4.1 reported a new policer as a settling window of 2 s, and five places told it from a real window by that length. To end that, the policer was passed on as a shift. But a shift frees a route for any change. When a bucket ran dry, routes that had lost nothing went back for a small gain, and one steady ring flapped in 11 of 16 draws, against 1.

| option | result |
|---|---|
| the owner releases routes on hold from a new policer, as it does for new flows | No news is needed, and the ring flapped in 0 of 16. But an ingress never offers a flow that it has moved within the hold, and those are the very flows that find a policer. Thirty of them lost a third for 48 s, where 0.4.1 lost 0.01 Gbit |
| **the news travels like a shift, with a kind of its own** | Chosen. The hold reads the kind: flows may leave the overflow, once, and nothing may change for a gain |

The judge excuses just that: a route's first retreat from a policer that is dropping.

## Growth

**The problem.** 63 of 600 seeds of `peak` flapped. Each flap was traced to the excuse that the hold had accepted, beside what the judge saw at that queue. About 40 were releases for growth.

| the release rested on | mend |
|---|---|
| the noise of a route's meter, or a video's phase | a rise counts only as far as flows that began since the change explain it. One of over a fifth still counts if no flow has bursts, since a real flow can grow |
| load that routing had brought with a grant | grants are taken off the queue's rise |
| load that came back after a lull. The record of past loads went with the account, and all senders then looked new | the record is kept for a hold |
| an overflow that was a burst, and under 90% in any half second | it must last 0.7 s |
| a higher priority's growth, on a route whose own load was steady. The judge calls that a severe flap | such a route is not released |

Seeds 20000 to 20299, with each rule behind a switch:

| rules | flapping | stuck |
|---|---|---|
| before | 36 | 81 |
| new flows, and grants taken off | 31 | 82 |
| only a route's own growth ever counts | 31 | 80 |
| an exact account of the queue: its load, less grants, plus releases | 28 | 78 |
| **all five above** | **17** | 80 |
| those, and the queue's load must have risen by 5% for a route's own growth too | 13 | 80 |

The last was left out. It takes new flows that begin within 1.6 s of a change for part of it, and would leave them in an overflow for a minute.
The exact account was my first guess. It failed because short calls that are released end elsewhere a second later, and still counted as added.

With all the changes of this page and of [the relapses](relapses.md), these many seeds broke a verdict. Version 0.4.1 has no `peak`, so c3a92596 stands for it there.

| family, seeds | flapping: 0.4.1; now | Repair | stuck |
|---|---|---|---|
| `peak`, 20000 to 20599, used for tuning | 57; 27 | 31; 19 | 147; 153 |
| `peak`, 31000 to 31299, fresh | 23; 15 | 16; 12 | 64; 70 |
| `hosts`, 30000 to 30599 | 16; 21 | 0; 0 | 52; 44 |
| `hosts`, 31000 to 31599, fresh | 17; 12 | 1; 1 | 52; 45 |

Half of the flaps in `hosts` follow a silence of 0.2 s or more that suspends a sound tunnel, and the return from it. Not returning would leave flows on a long path for a minute after each real blip, so that stays.
Most of what still breaks Repair in `peak` is a relay that damages packets, which each route must find for itself.

**What it costs.** A held route loses for 0.7 s longer before it may leave. Steady low flows can lose to a surge of games from another node until their hold ends.

## Three other changes to the promises

- *A shift does not bring a route back to the path that it has left.* That narrows an excuse, and stays.
- *The map may confirm a detour on a late host.* It names evidence, and Repair's 10 s stand. The map tells of a failure by the same streams as the vector does. It stays.
- *A higher priority's growth.* The judge excuses new flows of any route, but not load that routing brought, and calls two changes of a route without new flows severe. Both are taken back above. Load that a repair brings has no grant, and can still pass for growth.
