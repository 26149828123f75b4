# Delay in each direction, without synchronised clocks

## The problem

With half the round trip as a link's cost, p99 excess was 50 ms on `small-skew` and 36 ms on `tidewell-skew`, where a peak load alone costs under 2.
A difference of stamps is a one-way delay plus the offset of two clocks. Offsets cancel between two paths with the same ends, so *any* assignment of
offsets ranks paths exactly. What is hard is the rest: the map's searches need costs that are not negative, drift must cause no announcement, and
after a cold start it must all be done inside the 7.5 s in which routes move freely, or each route waits out its hold.

## The options, in a static model

A throwaway model with exact delays, no load and no drift. Costs are clamped at zero. Cells are p99 excess in ms, over all flows of `small-skew` and
those to 60 destinations of `tidewell-skew`.

| design | `small-skew` | `tidewell-skew` |
|---|---|---|
| half the round trip | 51.7 | 35.4 |
| the ingress times the vector's path through each of its neighbours | 30.6 | 27.4 |
| the ingress times the 16 shortest paths by round trip | 50.9 | 33.2 |
| the same, 64 paths (the enumeration was cut off at 20,000 open paths) | 30.8 | 33.2 |
| virtual clocks set along a tree from one root | 0.0 | 20.1 |
| the tree, then 15 rounds of averaging with weights of 1/delay² | 0.0 | 20.3 |
| the same, 150 rounds (30 s of hellos) | 0.0 | 17.2 |
| the tree, then yielding, with skews capped at a third of the distance | 0.0 | 4.8 |
| **the tree, then yielding** | **0.0** | **0.0** |

- **The ingress cannot find the paths to compare.** The shortest by round trip differ only inside sites, and the one that is fast one way is far down the
  list. It would also have put nearly every flow on a detour, with probes for each.
- **A tree alone fails at size.** Two nodes of a site that were reached over different oceans differ by 20 ms across a link of 0.3 ms, and the clamp
  then hides that much. The small network happened not to suffer for it.
- **Averaging** gives the most plausible figures in the limit, and I expected to use it. But a site's own links weigh hundreds of times its tunnels, so the site as a whole hardly moves.
- **Yielding** moves a whole site in a few rounds, as it is Bellman-Ford.
- **The cap** would bound the harm of a lying clock at 2x, but costs more than the target allows.
- **Signed costs** need no yielding. I did not build them: they change the wire format of updates, every margin and both searches, and an older node could not relay them.

## What the chosen design needed

- **Skews stand, and the clocks follow them.** If skews followed the clocks, every drift and every change of the tree would be announced everywhere.
- **Eras.** Yielding alone would also join two networks, but leaves every cost at zero one way and double the other. I considered jumping to the
  middle whenever a neighbour is far ahead, and found rings on which that wave runs for ever. With an era each node jumps once.
- **A rate beside the phase.** On a long ring a proportional controller must leave an error of about a millisecond on each link to carry the drift. That is arithmetic: I did not build it.
- **A node whose links mostly show a step puts itself back.** Without that, a step of 5 ms that long links could not detect left paths 4.8 ms too long for two seconds.
- **No skew is used until one is clear.** On a symmetric network they would add only noise and a wave of announcements. At first one sample could count as clear.
  But a change of both directions reaches one of them first, so every change of delay turned skews on.

On `tidewell-skew` at a tenth of its load, clocks made 2,947 jumps in the first 3 s, and the last skew was set at 4.1 s. The median skew is 0.19 of the distance, where
the truth is 0.125, and the p90 is 0.51. So the figures shown are marked as estimates.

## Results

In the simulator, on the reference network and seeds 7, 8 and 9, with a margin of 1/512 (see below) unless noted. p99 excess in ms.

| case | before | after |
|---|---|---|
| `small-skew`, from 30 s | 50.2, 36.5, 37.3, 36.0 | 0.06, 0.10, 0.15, 0.02 |
| the same, with the margin of 1/128 | | 0.45, 0.47, 0.60, 0.37 |
| a site and five more nodes restart with clocks years off: 6 s later | | 0.11, 0.29, 0.10, 0.07 |
| a partition of five minutes heals: 3 s later | | 0.06, 0.36, 0.10, 0.07 |
| 12 tunnels change in one direction: 6 s later | | 0.06, 0.18, 1.5, 1.9 |
| the same, 65 s later | | 0.06, 0.18, 0.15, 0.17 |
| 2 of 30 nodes have no virtual clock | | 0.09, 30.4, 5.9, 6.9 |
| 6 of 30 | | 25.6, 16.4, 12.5, 24.7 |
| 15 of 30 | | 51.5, 43.0, 37.1, 34.7 |
| `tidewell-skew`, last minute of 300 s, with the margin of 1/128 | 36.3 | 5.5 |
| `small-skew` and its seed 7 on real daemons, with clocks years apart, on a busy host | | 3.7, 2.9 |

- On 1,500 seeds of the search, 101 failed where 111 had, and Locality, now judged one way, 8 times where it had 14.
- An hour with drift of up to 200 ppm and wander of 4 ppm changed no skew after 4.2 s. Control traffic was within 1.4% of that without drift, and on three networks equal to it.
- **`tidewell-skew` misses its target of 4 ms.** The all-knowing placement scores 5.8 there: one-way routing crowds the tunnels that are fast one way. At a tenth of the load it is 1.0, with the margin of 1/128.
  At full load it stays at 17 ms through the first minute, until the first holds end.
- **A half-upgraded network can be worse than round trips**, by 18% on one of four. Offsets cancel only along links that all have skews. Turning skews off everywhere beside one old node would cure that, and lose all the other rows.
- Control traffic on `small-skew` rose from 2.7 to 4.3 kB/s a node. Nine bytes in each hello are 0.3 of that. The rest is more packets, which I put down to beats, as a tunnel now often carries data only one way.

## Beside nodes of the older release

Offsets cancel only along links that all have skews. A path through an old node lacks the difference of two virtual clocks, and its own links' skews, so it
is chosen just when those errors flatter it. The static model again, as the mean of 16 draws on `small-skew`. Each cell is p99 excess in ms over all flows / over the best path of
upgraded nodes, for flows between such nodes.

| design | 2 of 30 old | 6 | 15 | 24 |
|---|---|---|---|---|
| round trips everywhere | 40 / 40 | 40 / 38 | 40 / 24 | 40 / 9 |
| half the round trip beside an old node | 14 / 10 | 28 / 20 | 34 / 19 | 39 / 7 |
| the same, if all virtual clocks were right | 6.9 / 1.1 | 14 / 3.3 | 27 / 5.0 | 38 / 1.8 |
| a quarter more on the way into an old node | 12 / 6.4 | 28 / 17 | 35 / 21 | 38 / 9 |
| **a fifth more, both ways** (0.19 in the model) | 7.2 / 0.7 | 23 / 9.8 | 36 / 20 | 40 / 9 |
| its neighbours agree on a virtual clock for it | 0.3 / 0 | 6.4 / 3.5 | 17 / 5.6 | 25 / 2.4 |

The last is far the best, and was not built. The old node drops what it does not know, so its neighbours would have to agree by messages routed round it, follow its drift, and yield
on its behalf: a second clock protocol that serves only old programs. Even that leaves links between two old nodes unmeasured, so no design gives the best paths in a half-upgraded network.

The surcharge is a few lines. The way out of an old node is charged in the metrics that it is told. In the simulator, with a quarter and on four networks, p99 went from 0.1, 30, 6 and 7 ms to 0.1, 12, 6 and 7
with 2 old nodes. With 6 it went from 30, 16, 12 and 32 to 16, 19, 25 and 32, and with 15 from 52, 43, 37 and 37 to 51, 48, 51 and 38. So it helps with a few stragglers, which may stay for weeks,
and harms in the middle of an upgrade, which passes. That evidence is thin.

## What limits `tidewell-skew`

Capacity does. On the fastest one-way paths 87 to 107 tunnels would be over 90% full, by 56 to 66 Gbit/s in all. A throwaway Lagrangian relaxation priced the tunnels for 70 rounds, with each flow on its cheapest path.
About 0.6 Gbit/s of overload was left, so its figures are a little hopeful.

| network | reference | 7 | 8 | 9 |
|---|---|---|---|---|
| p99 excess of the placement with the least total delay, ms | 3.5 | 7.3 | 2.8 | 4.0 |
| the report's greedy placement | 5.8 | 9.6 | 4.4 | 6.3 |
| flows that *any* placement leaves over 4 ms, at least; p99 allows 400 | 118 | 434 | 143 | 167 |

So on network 7 no router that keeps tunnels under 90% meets 4 ms. Neap is 0.6 to 2.2 ms above the least total delay. It takes minutes to get there, as each route changes once in 60 s: p99 is still over 8 ms in the second minute.

## The floor of an empty network

`tidewell-quiet`, 75 s. Each fraction is of the metric, beside a constant of 25 to 50 µs.

| margin for a move | dead band for an announcement | least correction of a link's distance | p99, ms | moves after 15 s | Gbit lost on `small-peak`, six seeds |
|---|---|---|---|---|---|
| 1/128 | 1/256 | 1/128 | 1.17 | 0 | 0.3 to 0.95 |
| 1/192 | 1/1024 | 1/128 | 0.79 | 0 | |
| 1/256 | 1/512 | 1/128 | 0.62 | 0 | |
| 1/384 | 1/512 | 1/128 | 0.43 | 0 | 1.2 to 1.8 |
| 1/512 | 1/1024 | 1/128 | 0.38 | 0 | 1.2 to 1.8 |
| 1/512 | 1/1024 | 1/512 | 0.31 | 160 | 1.2 to 1.8 |

The floor is nearly all the margin. Finer corrections of distance buy little, and keep routes moving. The price of a smaller margin is in the first second of
the reference `small-peak`: the true shortest path is then overloaded by 23% instead of 3%, where the old margin happened to keep some routes off it. That
begins between 1/192 and 1/256. The other three networks of that kind lose nothing with either margin.

At full size the margin of 1/384 was tried on four networks of each kind. It gave 0.43 to 0.47 ms on the three quiet ones that were read, and changed p99 at peak by 0.12 ms at most. But the overload at the start of `tidewell-peak`
lost 13 to 32% more, and `tidewell-faults` up to 28% more.
That looked like a trade-off, and the margin stayed at 1/128 for a while.

Most of it is not. The coarse margin helped only by accident: it scattered routes over tunnels that are nearly alike. The harm came from the settling window, in which a route took *any* gain at once,
while outside it a move first claims room. So small gains now claim room in a window too. Gbit lost in the first 12 s, on the reference and seeds 7, 8 and 9:

| margin | a gain is taken without a claim if it is over | `tidewell-quiet` p99, ms | `tidewell-peak` | `tidewell-skew` |
|---|---|---|---|---|
| 1/128 | the margin | 1.17 | 17.9, 18.1, 13.8, 10.5 | 46 |
| 1/320 | the margin | 0.52 | 20.2, 21.0, 17.0 | |
| 1/384 | the margin | 0.43 | 23.3, 20.5, 18.2 | |
| 1/384 | 1/128 | 0.40 | 18.7, 20.4, 16.3 | |
| 1/384 | 1/32 | 0.40 | 11.9, 15.0, 12.3, 8.3 | 39 |
| 1/384 | 1/16 | 0.40 | 9.1, 11.9, 13.3, 8.2 | 32 |
| 1/384 | **1/8** | 0.39 | 11.0, 12.6, 7.8, 6.9 | 23 |

An eighth was already the rule for a move to a mended tunnel, so this removed a case. Of 1,500 seeds of the search 95 failed before, and 97 after. Over whole runs, `tidewell-faults` lost 29, 35 and 29 Gbit where it had lost 36, 45 and 35, and
mean excess with sessions fell from 0.27 to 0.14 ms. The p99 under load did not improve: 2.01 ms against 1.94 with sessions, and 3.1, 5.1 and 6.8 against 2.7, 5.4 and 6.7 with faults. The price is in control traffic: about a tenth more under churn, for the claims.

One fine margin for all moves had three more costs. Refused claims for slight gains went on for ever, at 1.3 kB/s on `tidewell-skew`. A late correction of a distance moved 5 to 16 routes with traffic
in the last minute of a quiet network. And a route spent its hold for 0.3%. I patched the first two, with a back-off and a wider band, before seeing the one cure: **the fine margin applies only in a window**, where a move is free, and the hold is
still spent only for 1/128.

What is left of the trade-off, against the same commit without the change. We took it for the first four rows.

| | coarse | fine in a window, with claims |
|---|---|---|
| `tidewell-quiet`, p99 in ms | 1.2 | 0.4 |
| `tidewell-faults`, four networks: Gbit lost | 32, 40, 29, 24 | 25, 30, 23, 19 |
| the same: mean excess | 0.32, 0.41, 0.45, 0.36 | 0.25, 0.32, 0.36, 0.28 |
| `funnel`: mean excess | 0.15, 0.31, 0.11, 0.47 | 0.09, 0.31, 0.05, 0.45 |
| `tidewell-faults`: p99 | 3.0, 5.1, 7.2, 4.1 | 3.3, 5.1, 7.2, 4.7 |
| `funnel-sessions`: p99, the mean of four to six runs of each network | 5.5, 8.8, 3.0, 17.6 | 6.7, 11.6, 3.0, 16.9 |
| the first two again, eight runs on a later commit. Single runs range from 3.8 to 10 on either side | 5.7, 9.9 | 6.1, 10.4 |
| `small-churn`: mean excess, three runs of each | 6.9, 3.8, 5.1, 2.8 | 7.9, 4.6, 5.5, 2.9 |
| failures in 2,000 seeds of the search | 80 | 83 |

**The wait matters as much as the claim, and it has a price on real daemons.** A small gain also waits 0.6 s to be sure of, so routes are still scattered when a peak's traffic starts. But a chain of such waits can outlast the window,
and its last steps then wait out a hold. I found this last. Here all 30 daemons of `small-skew` restart at once with clocks years apart, at a scale of 0.05, with two or three labs on one machine of 8 cores. Excess is from 30 to 90 s after the restart.

| build | networks | p99 excess, ms | p99 of its paths alone | Gbit lost by `tidewell-peak` |
|---|---|---|---|---|
| the coarse margin | reference, 21, 23 | 2.8, 2.5, 2.0 | 0.5, 0.9, 0.7 | 18 |
| **as it is** | reference, 21, 22, 23 | 9.2, 6.3, 2.6, 8.8 | 8.6, 5.3, 0.3, 8.1 | 8.7 |
| claims, but no wait in a window | reference, 21, 23 | 2.8, 4.3, 18.7 | 0.5, 0.9, 0.9 | 20 |

The second row ran on a busier machine than the others, and its first two runs were invalid for a late shaper. Three more, in which daemons waited for a core a quarter of the time, had 20 to 26 ms and broke promises.
The simulator shows only a few late moves. Not tried: the wait only for gains under 1/32, or only for a route's first move in a window.

## The last figures

In the simulator, on the reference and on networks 21, 22 and 23, which were not used in tuning. p99 excess in ms, with every verdict kept.

| case | |
|---|---|
| `small-skew`, from 30 s | 0.21, 0.24, 0.31, 0.50 |
| ten nodes restart with clocks years off: from 70 s later | 0.18, 0.47, 0.23, 0.61 |
| a partition of five minutes heals: the same | 0.14, 0.24, 0.23, 0.28 |
| 12 tunnels change in one direction: the same | 0.11, 0.44, 0.79, 0.26 |
| `tidewell-quiet` | 0.38, 0.39, 0.40, 0.44 |
| `tidewell-skew` | 4.5, 6.5, 5.5, 5.0 |
| its placement with the least total delay | 3.5, 4.3, 3.5, 4.0 |

In an hour with drift of up to 200 ppm and wander of 4, no route changed after 68 s, when the first holds end. The hour's control bytes were -0.5, +1.2, -0.4 and +4.0% of those without drift.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

A node sets its virtual clock once, by its nearest neighbour, and later puts it forward only if hellos seem to arrive before they left. Clocks that have been set by one another share an **era**.
It measures a skew when a tunnel comes up, its round trip changes, or a clock has jumped. Otherwise it slews its clock to keep the skews true, so drift causes no announcement.

A network of 900 nodes has its skews 4 s after a cold start. Labels, holds, timeouts and the restart gate never see a skew, and a cost stays
between zero and the round trip. So only Locality rests on the clocks.
