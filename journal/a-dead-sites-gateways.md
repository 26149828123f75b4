# A dead site's gateways are checked together

**Problem.** Among 5,000 simulated nodes, a site's death had an outage p99 of 1.35 s, against 0.34 s among 2,500. A trace showed why. The site has eleven gateways, so a far gateway has five or six tunnels to it.
Its routes left the busy one for the next best, which was idle and dead too, and so on. Each try took 0.17 s, since an idle tunnel is pinged only once traffic comes to it.

| option | verdict |
|---|---|
| a way round avoids the suspect node's site | on paper: when one gateway dies, its site-mate is the best way round |
| ping every idle tunnel at any suspicion | on paper: a hub would ping thousands at each stall |
| **ping the far tunnels whose neighbours announce the suspect node at under 2 ms** | built. A host that is short of processor time does not |

These are the seconds for which 1,414 flows were dark, in one run each of `world-5000` with a tenth of its flows, and the site's death at 7 s.

| | p50 | p90 | p95 | p99 | worst |
|---|---|---|---|---|---|
| before | 0.16 | 0.43 | 0.63 | 1.32 | 1.51 |
| after | 0.17 | 0.26 | 0.30 | 1.10 | 1.30 |

False downs did not change, in 3,000 seeds of the search or on 21 networks of `bursts`. Ten of those flapped, where eight had, which we take for chance. `shared-fate` kept its p99, and its worst flow waited longer on two networks of three (0.39 and 0.57 s, for 0.34 and 0.42).

**What is left** is one region whose six sites all leaned on the dead one. They try each other for 0.5 s, and then wait 0.45 s for a route. That is about the round trip of a request to the far destination, which we did not trace.
