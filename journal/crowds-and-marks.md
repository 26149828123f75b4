# Relief at any size: crowds, against marks

By a Claude model, in the simulator. Figures are of one run on seed 1 unless they say otherwise.

**Problem.** Every route negotiated for itself: a request, a survey, an offer, a release, a claim and an amendment, about 350 bytes in all. A link's stream carries 200 kB/s, and 125 across an ocean.
So an owner had to [ration its requests](many-small-senders.md), and moved at most 250 routes a second. In `routes-10k`, 5,041 routes in each direction overload a trunk of 140 ms fourfold.

**The least that is possible** there is about 2.3 s. The link takes 1.2 to 1.7 s to find its limit, and the lists of the far leaves then have to cross it. A claim adds a round trip.

## The two designs

- **Crowds** ("Relieve a full tunnel by crowds and pooled claims", kept). The auction stays. An ingress makes one offer for all its lighter routes, and claims that differ only in their last tunnel share a probe.
- **Marks** ("Relieve an overflow by marks, in settling windows", and then "Remove relief by marks"). An overflowing queue tells each ingress its share. Routes whose settling window lets them correct a mistake go at once, without grants, and spread over the ways round by lot. The rest negotiate, as crowds.

| | before | crowds | marks |
|---|---|---|---|
| `routes-10k`: seconds with over 1% lost; Gbit | 14; 49 | 4; 18.1 | 4; 17.4 |
| the same from 70 s of 200 | | 4; 17.3, and no flap | no window, so as crowds |
| `routes-5k-4ways` | 8; 19.4 | 4; 10.9 | 4; 11.1 |
| `herd-sessions`: Gbit | 1.60 | 1.65 | 1.49 |
| `funnel-sessions`: Gbit; last minute's p99, ms | 0.52; 5.8 | 0.49; 5.5 | 0.40; 10.1 |
| `cross-traffic` and `shared-uplink`: Mbit | 6; 7 | 6; 7 | 8; 8 |
| `site-uplinks`, seven seeds: Gbit; median of the mean excess, ms | 0.65; 0.10 | 0.65; 0.11 | one seed: 0.67; 0.34, and five flows stuck |
| 100 seeds of `crowds`: failing; severely stuck flows | 10; 49 | 12; 40 | 14; 158 |
| 600 of `faults`: failing; flapping | 23; 1 | 22; 1 | 20; 3 |
| 600 of `peak`: failing | 193 | 186 | not run |

The start's window has almost closed when a long trunk has found its limit. So for the two rows of `routes`, marks were let through to every route that was not on hold.
They save a tenth to a fifth of the loss after a fault. But they cannot replace the claims, since an overflow outside a window needs those, and so they would be a second mechanism. An earlier prototype that let any overflow excuse a correction flapped.

**Neither makes the ingress smaller.** Offers and releases must stay for nodes of 0.4.1, and they are what puts the least harm first across ingresses. The owner lost four rules: the round that grows, the count of unanswered requests, the rounds that are sat out, and the wait for a released route.

## What each step gained

| `routes-10k` | Gbit lost |
|---|---|
| crowds and pools, with one survey for each path | 21.5 |
| a branch takes 15 bytes there and back, not 22 | 21.3 |
| no survey | 18.1 |

- **Wrong guess:** that the claims' bytes were what was left. It was the survey, which crosses the overflow and took over a second. It was meant to find a second narrow tunnel behind the first. But a route that has one move already claims room on all that lies behind an overflow.
- **The map's shortest path was a poor guess at the vector's.** In `world-300` it missed the tunnel for 461 of 1,555 routes, as ways by neighbouring gateways differ by microseconds. The shortest by the next hop and by that tunnel misses 9.
- **The last tunnel must be claimed too.** Leaving it out would need no new field, but a leaf's tunnel to the other gateway may be narrow, and the route would then be held in that overflow.

## Not built

Compressing each segment would gain a constant factor for all messages. But offers would still be one for each route, and rounds that time out and ask again are what once made the streams collapse.
