# Breaking the feedback loop

This describes buckets and `moves/`, which [detours](detours.md) replaced after 1788d2f.

All numbers are from `neap-lab sim`, one run each, unless they say otherwise. Seeds 1 to 4 are four networks of each kind.

## The rivals

Each rival replaces one part of the design and keeps the rest (`crates/sim/src/laws.rs`). RFC 9616's hysteresis is modelled
as 4 s of dwell. The ARPANET metric keeps the hold, which the original did not have. Each cell is the last minute's loss / p99
excess in ms / moves, at commit 8eb1157 on seed 1.

| law | `herd` | `elephant` | `funnel` | `tidewell-peak` |
|---|---|---|---|---|
| RFC 9616 | 66% / 109 / 12,820 | 54% / 112 / 5 | 0.19% / 110 / 13 | 0 / 93 / 1 |
| revised ARPANET | 66% / 105 / 2,564 | 54% / 104 / 1 | 0.20% / 100 / 215 | 1.0% / 106 / 29,912 |
| prices and hold, no claims | 27% / 44 / 2,676 | 56% / 44 / 1 | 0.28% / 21 / 367 | 0.15% / 16 / 21,692 |
| prices, hold and claims | 0 / 9.1 / 0 | 0 / 6.0 / 0 | 0 / 3.3 / 0 | 0 / 3.5 / 8 |

A hold without claims only slows the herd down to one swing a minute. RFC 9616 loses nothing at peak because its flat curve
scatters traffic over slow paths.

## An auction instead of a gentle price

A slowly rising price sheds the cheapest detours first, but takes too long. A steep one is quick, and sheds the wrong traffic.
We let the price be steep, and have the tunnel's owner choose among the offers of 0.4 s. The measure is delay added for each
unit of relief, so large flows go first and few flows are touched.

| variant, on `tidewell-peak` (220 s) | p99 excess, seeds 1 to 4 | calm after |
|---|---|---|
| price x4 a second above 120% load; every bucket offered from a gain of 20 ms | 3.4, 3.6, 5.3, 5.8 | 4.7 to 5.9 s |
| the same, with harm as the square of the detour | 3.5, 3.6, 5.4, 6.2 | 4.9 to 6.0 s |
| price x2; small buckets kept until 100 ms | 3.4, 3.6, 4.3, 5.8 | 6.0 to 6.9 s |
| the same, squared, from a first price of 1 ms, filling to 90% | 3.7, 3.6, 4.1, 5.6 | 6.5 to 7.4 s |

We took the third, with x4 above 200%. We had expected squares to cut the tail, and they did nothing: the tail is decided by who
gets back in, not by who leaves.

## Who gets back in

Before those runs p99 was 5.6, 5.0, 6.8 and 6.6, and three seeds lost packets again after 70 s. A trace showed three things.

- 160 tunnels had a price and only about 30 were over 85% full. A survey ends at an overloaded tunnel and adds the metric beyond,
  prices included, so detours looked shorter and moved without a release. Now they always need one.
- When prices fell, whoever asked first filled the tunnel, and one large flow kept dozens of small ones out. Large flows now stop
  at 88% and small ones at 94%.
- The late loss was on a tunnel that had never filled, whose claimants knew no capacity to assume. Relays now fill one in.

We changed all three at once, and do not know their shares of the gain.

## Room behind a full tunnel

A node sees only the path that each neighbour has chosen. With the price back at zero, every neighbour goes through the full
tunnel, and one flow of `small-peak` stayed on a 135 ms path beside a free one of 7 ms.

| a refused wish raises the price | `small-peak` 1, flows over 2x | `funnel`, p99 | `tidewell-peak`, p99 | its control traffic |
|---|---|---|---|---|
| never | 1 | 5.8, 19.8, 6.1, 12.6 | 3.7, 3.6, 4.1, 5.8 | 9 kB/s |
| to 4 ms, resting 30 s | 1 | 4.2, 9.0, 4.7, 5.9 | not collected | |
| to 16 ms, always | 0 | 3.7, 8.2, 4.7, 7.6 | not collected | |
| to 16 ms, resting 30 s | 0 | 6.3, 8.5, 5.0, 6.2 | 3.3, 3.3, 3.9, 5.3 | 18 to 22 kB/s |
| to 16 ms, for gains over 5 ms, with a doubling rest | 0 | 2.8, 8.2, 4.7, 8.3 | 3.2, 3.3, 4.0, 5.4 | 14 to 17 kB/s |

We used the last, until steering and bids replaced it (`room.md`). Its price was a slow probe, so a full network was never quite silent. At first any refusal counted, also one
that only meant "a smaller step, please", and hundreds of empty tunnels in `herd` had prices.

Not built: letting an idle route announce its best path without switching to it, which would save its hold. Two such routes can
each need the other's label to be the lower.

## Surveys

The first survey was a packet that walked the path and came back. In `herd`, 3,000 routes sent theirs over the one tunnel that they
all wanted, filled its byte budget and timed out. It took 16.5 s to calm. Surveys now go hop by hop, and an answer is shared for
150 ms. With a quicker price on refusals in the same change, that became 8.4 s.

## One move, and no known capacity

`elephant` has one route, so it has one move a minute. Assuming that unknown tunnels are as large as the one that filled calms it in
2 s, but only because they are. With one detour at 300 Mbit/s it took three moves, 184 s and 74 Gbit. Such a route now has the
unknown tunnels sounded with a train first: 2.5 s and 2.8 Gbit in both cases.

## Traffic that no detour can help

In `scenarios/overfull.json`, traffic for an island spilled onto a side road, though it would be dropped at the island's only
tunnel anyway, and hurt the city traffic there. Loss was 32.6%, where 27.8% is the least possible. Such traffic now returns to the
short way without a grant: 28.8%, the rest being the pace's 2%.

## What is left

The fault search breaks Locality in one or two schedules in a hundred; `figures-of-1788d2f.md` has the count. It began at 12 in a
hundred. The steps that helped most were a shorter shun, idle buckets that leave with the last traffic, pacing, and sounding. Making
the node at the trouble move before those upstream changed the count by no more than chance (23 of 1,500 before and after), though it
cures the case that we traced. Two causes remain. A route spends its move shortly before a better path shows, which the hold makes
final for a minute. Or, beside an overload that cannot be relieved, the path with room is nobody's chosen path. `room.md` goes on from there.

## News that can wait

Steering raised a node's worst second of control traffic at peak to 144, 164 and 128 kB on three networks, over the aim of 150. Most
of it is metrics that follow prices, told to neighbours whose own route is far shorter. Those changes now wait 2 s, or until the
neighbour's route gets worse: 130, 141 and 110 kB, for a calm of 5.9, 6.5 and 6.3 s in place of 5.4, 6.5 and 5.9.

## Two moves at once

One network in four lost 0.1% for two seconds at 67 s, when the first holds expired together. We took the cause to be a node moving while traffic
granted through it was on its way. A node now refuses a grant along a link that it has left, and yields to one that it has passed. All four
networks were then calm within 7 s.
