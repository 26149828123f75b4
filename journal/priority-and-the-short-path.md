# Priority and the short path (bugs 1160 and 1161)

## The problem

On real daemons at peak, 24 to 68% of the packets of `high` games took a 50 ms detour while `low` streams kept the 5 ms path.
Priority decided only who was shed. New flows were all placed alike, and where flows come and go, placement is nearly everything.

Running games were pushed off too. Short `low` flows are over before they can be moved, so an auction found too little of them on offer,
waited a second, and released the games of any ingress. An ingress did the same by itself: a release is only a rate, and when the
`low` flows that it had offered had ended, it made up the rate with whatever still ran.

## The options

| option | verdict |
|---|---|
| Let `high` ignore quotas | Rejected on paper. If everything is marked `high`, placement is gone and the tunnel overflows for good |
| Ignore them until an owner has released the route's `high` flows | Rejected on paper. It needs no change on the wire, but only another overflow can show that it still holds, so everyone moves back |
| Let a higher priority push running flows off | It breaks their hold, or leaves them in an overflow for a minute |
| **The owner reports how much of its load yields to each priority** | Chosen |

Only the owner sees all ingresses, and only it knows whether its queue protects anyone. So the rule is there, and an ingress merely subtracts.
`high` within its half of a paced tunnel disregards all other load and is never shed. Any other rise in priority takes only the 5.5% between
full and overflowing, which works as a ratchet: the tunnel becomes full, the lower flows are turned away or shed, and the headroom is free again.
All priorities' quotas are compared with one total, so the forwarding plane counts no more than before.

The hop's flags were used up, so the figures go at the end of the probe. An older node drops them, and a missing figure means that nothing yields.
An ingress without a `high` class does not ask, so a fleet without priorities sends not a byte more.

## Figures

Seeds 0 to 399 of the search's `peak`, with each change added to those above:

| | failing | stuck | games' excess: mean; median network; p99, ms | games' loss |
|---|---|---|---|---|
| before | 134 | 87 | 15.4; 1.92; 67 | 0.53% |
| yields, shelter, and releases bounded by priority | 132 | 93 | 3.7; 0.08; 13 | 0.32% |
| `normal` waits 10 s for `low` to leave, in place of 1 | 127 | 91 | 3.6; 0.08; 14 | 0.30% |

The wait is now 5 s, which leaves half of a settling window. On seeds 400 to 999 that gave 184 failing against 191, and 124 stuck against 127.
The mean that remains comes from networks with cross traffic, shared uplinks or faults.

**Keeping the short path full** was harder than expected. With calls of 0.6 s that each take 5% of a 20 Mbit/s line, real daemons filled it this far, in one run each:

| a quota leaves room for | tolls count the new flow | they do not |
|---|---|---|
| two flows below full | 72% | 71% |
| one below full, and two below overflowing | 79% | 80% |

My guess had been the tolls. It was the quota, whose margin came on top of the noise that the owner already adds to its load.
These four runs end with a second of no load, which takes 1.5 points off each.

The tolls had a part after all. In the simulator, with calls of 0.3 s, the looser quota *lowered* the load from 80% to 72%: the path lost its rank
more often, and ran empty before the next report. So a route that is mostly calls now leaves its own load out of the ranking, as its quota
bounds that. The simulator is then over 80%. Real daemons gave 77% in one more run, so with calls that large the aim of 80% is still missed.
With streams of 30 s they gave 81%, and with games, smaller calls and backups 89%.

## What it cost (bug 1315)

A tester, a Claude model, started 40 games at once at another ingress while the `low` streams' route was on hold. The games took the short path, and the streams lost
9 to 13% for 27 s, until their hold ended. Before, the games took the detour and the streams lost 0.7% for 10 s. That is one run each.
The promise of bounded flapping lets the streams leave, as new flows have added over a twentieth of the line. But an owner excused only a route that had grown itself.

An owner now keeps each busy queue's load by priority for a minute. A rise of 8% in the higher priorities since a route's change excuses that route.
On real daemons the streams then lost 0.1% over 30 s, and 0.3% where the games came just after the hold and the first move was too small. No game was detoured. That is one run each.

The same record replaces the sum of all routes' growth of [bug 1052](bugs/bug-1052-new-crowd-on-held-routes.md). That sum left out load which routing had brought, and the record cannot.
So games that a repair brings onto a full line can move a held route, which the judge may count as a flap. The other choice was a minute of loss.
