# Repair without asking the destination

## The problem

Babel's feasibility condition lets a node switch only to a neighbour whose metric is under its own best. At an ocean
tunnel that is almost never so: a site-mate with a better metric would be the next hop already. So the usual case of
a cut is starvation, and Babel's cure is a new seqno from the destination. That is a round trip of up to 0.5 s on top
of detection, and the seqno is news to every node. We saw this from the shape of the networks before writing any code.

## Options

1. **Eager seqnos.** The origin raises its seqno and everyone announces it.
2. **Lazy seqnos.** The new seqno goes back to the requester, and otherwise travels only with other news.
3. **Raising one's own label with the neighbours' consent**, as DUAL does. It waits for the whole upstream tree, which
   also crosses oceans, and one paused node stalls it. Not built.
4. **Using an unfeasible hop and trusting the trail.** Packets would be safe, but the tables could loop. Not built.
5. **Lowering the neighbour's label.** The ordering value need not be the metric. A node may lower its own rank to
   anything above its next hop's without asking anyone, and across an ocean there is room for 40,000 steps. Chosen.

The first two are one line each away from the fifth, and run as `neap-lab sim --law eager-seqno` and `lazy-seqno`.

One simulation each, at commit 8eb1157. Outage is p50 / p99 / worst, and control traffic is per node.

| | `small-faults`, outage in s | `tidewell-faults`, outage in s | worst second | last minute | seqnos raised | lost |
|---|---|---|---|---|---|---|
| eager | 0.23 / 0.60 / 0.60 | 0.22 / 0.31 / 2.93 | 555 kB | 140 kB/s | 188,931 | 76 Gbit |
| lazy | 0.25 / 0.96 / 0.98 | 0.22 / 0.50 / 1.10 | 181 kB | 33 kB/s | 49,865 | 89 Gbit |
| ranks | 0.23 / 0.61 / 0.61 | 0.22 / 0.30 / 0.82 | 146 kB | 26 kB/s | 144 | 72 Gbit |

We expected eager seqnos to repair more slowly. At p99 they do not, since the flood keeps every backup feasible, but they
cost five times the traffic, and the worst case waits behind it. Lazy seqnos leave neighbours on different seqnos, and so
mostly unfeasible to each other.

## What went wrong

- **Ranks alone are quadratic on a ring.** When a long path turns round, each node needs a rank under the one before
  it, and each request walks the whole way again. The fault search found rings of 36 to 54 nodes that took 10.9 to
  12.3 s to repair (3 of the first 300 schedules). A request that has been passed on several times now asks for a seqno,
  which serves everyone behind it. Those three then passed.
- **Three relays was too few.** In a mesh, compressed ranks make three hops common, and `tidewell-peak` raised 2,525
  seqnos in 25 s. Mixed seqnos make every other neighbour unfeasible. It is six now.
- **Most requests were futile.** When a price rises, a neighbour that routes through us looks better until it has
  heard so. We asked it, and it asked us. Waiting for news to go round before an optional request, together with the
  six relays, took that run from 3.19 million requests to 0.30 million (in 16 s), and to 56 seqnos.

A wrong guess: that ranks would need large gaps, to leave room for later insertions. Steps of one do, since a later
request just pushes the next node down too.

## Long links

A search seed that we had never run broke Repair: a ring of eleven nodes, about 100 ms apart, turned round in 10.5 s. Each node needs a rank one under the last,
so each waits for a round trip of its own, and six relays on such links come too late. A relay now counts once more for each 100 ms of its link. That seed
passes, and the longest waits in two others fell from 9.0 to 8.0 s and from 7.6 to 4.5 s. We had first blamed the origin's restart, and old seqnos; all were 0.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

A node whose next hop has retracted prefers a neighbour whose label shows that it is not behind that one. While it looks for a way round a suspect link, it lowers its label for nobody.
Once it has one, it sends that neighbour a Request for a repair of the route to the silent node. Whoever suspects a node, or gets an unrelayed one for it, pings it and its far site at once.

**Dead nodes.** A node *doubts* a destination for 20 s once the map stops showing a way to it, or until the map shows one again. No way leads to or through a node
that two neighbours have dropped from their lists since its own last changed, unless it is our neighbour. A doubting node keeps its next hop until that
retracts, and takes another only with a newer seqno than any that it had heard by then, which it asks for. A neighbour that gets a route back in a settling window
that not only failures opened ends the doubt, and none begins while that window lasts. Its retraction is prompt only for neighbours with a higher label. So the routes to a dead node go
without trying every path, and a wrong map costs a live node one round trip at most, after a failure on its path.

**Holds.** The hold yields in a settling window. A change of topology
opens a window of 7.5 s for the routes that use the link, or move to it because it has come back or become better. Their updates carry what is left of it. An update counts as one after failures alone, and so opens no window for a route that would move to it, unless its own path has been mended.
A next hop that works is left for a gain of over 50 µs plus 0.8%, or 0.3% in a window. If it carries traffic, the new path must first grant room for all of it, except for a gain of over an eighth in a window. For a group, each member's path must.
