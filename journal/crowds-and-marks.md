# Relief at any size: crowds, against marks

By a Claude model, in the simulator. Figures are of one run on seed 1 unless they say otherwise.

**Problem.** Every route negotiated for itself: a request, a survey, an offer, a release, a claim and an amendment, about 350 bytes in all. A link's stream carries 200 kB/s, and 125 across an ocean.
So an owner had to [ration its requests](many-small-senders.md), and moved at most 250 routes a second. In `routes-10k`, 5,041 routes in each direction overload a trunk of 140 ms fourfold.

**The least that is possible** there is about 2.3 s. The link takes 1.2 to 1.7 s to find its limit, and the lists of the far leaves then have to cross it. A claim adds a round trip.

## The two designs

- **Crowds** (d2ec802d, kept). The auction stays. An ingress makes one offer for all its lighter routes, and claims that differ only in their last tunnel share a probe.
- **Marks** (8ee3e30e, removed in ed726225). An overflowing queue tells each ingress its share. Routes whose settling window lets them correct a mistake go at once, without grants, and spread over the ways round by lot. The rest negotiate, as crowds.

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

## What the first build got wrong

- **It left routes on hold out of crowds,** so they would have left at about a hundred a second. They are now offered if none is free. This was found by reading, and no run shows its gain.
- **Faster relief spent too many holds.** In seed 182 of `crowds`, 43 of an ingress's 46 routes left a trunk 0.4 s after their flows began, a moment before its own tunnel was found to overflow too. A crowd with one move now waits until its flows are a second old. That seed loses 0.095 Gbit for 0.089, and has no stuck flow for 11.
- **About a tenth of `crowds` is still stuck,** as before. In the one seed that was traced, a trunk's overflow hid its load from a narrow tunnel behind it, which then granted that room to others.

Beside daemons of 0.4.1, 256 routes overloaded a trunk threefold among 36 real daemons. All lost packets for under 2 s, in one run each: 43 Mbit with no old daemon, 44 with an old owner, 48 with an old relay on the detour, 46 with half or all of the ingresses old, and 37 with all old. So at that size crowds gain nothing.

## A bet on one narrow line after another

`one_move_sheds_enough` was stuck in 5 of 120 draws. In two, a link took its limit from a sample in which the load had only begun, which was mended in the link. In three, hasty claims moved the flows from one unmeasured narrow line to the next, and the window closed with them on the last.

| hasty claims | stuck in 120 draws | failing in 600 seeds of `faults` |
|---|---|---|
| always | 5 | 22 |
| never | 84 | 25 |
| **not for a flow that has just been detoured** | 2, and none with the link's fix | 23 |

## Five thousand nodes

[The manual](figures-before-0.5.0.md#5000-nodes-simulated) has the figures of seed 301. The build was the first with crowds. It lacked the fixes above, and the rule that only new flows and a lasting overflow break a hold.
There was no time for a second run, or for a whole one of the build before, which took 28 GB by its fourth second. Earlier figures are of servers that were made leaves, and do not compare.

| miss | what is known |
|---|---|
| flaps | All five are spills by a route on hold. Those in `world-1000` were routes with a new flow, for which others' rerouted load seems to have passed for growth |
| loss | The site's death and its return cost about 8% and 7% of a second's traffic, where the aim leaves 7.5% for the whole run. After the death, tunnels were offered 25, 12, 6 and 3 Gbit/s too much in successive seconds |
| the slowest relief | One trunk overflowed for 18 s beside parallel ones that had only lower bounds. It slowed from 150 routes a second to under 20 as the start's window closed, and claims had to wait for trains. A long train may never be paid for while short ones take the node's allowance. That is a guess: a network cut down to that continent did not show it |
| outage | The flows that waited longest were nearly all from one small site, which tried one stale way after another |
| memory | 22 GB at time 0. By a sampled heap of 1,000 nodes, the largest parts are what each neighbour has announced, the destinations, the map's lists and its graph, at about a tenth each. Sharing the lists among the simulator's routers would save under 4 GB |

With that rule (1cb73641), `world-1000` kept every verdict on seed 302. Seed 301 had one flap on the wire and none in the tables, where the first build had up to eight. Their outages were at most 0.9 s, and they lost 0.09 and 0.11%.
