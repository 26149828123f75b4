# Detours chosen at the ingress

## The problem, and how we knew

At 1788d2f, traffic left a full tunnel by changing next hops, node by node, for one of a destination's 64 buckets at a time. That was near the best
possible while flows never started or stopped. With sessions, p99 excess at peak went from 1.6 to 7.5 ms. A day with faults cost 59 kB/s of control a node.
Cross traffic, a policer or a shared uplink each brought the feedback loop back. [The baseline](baseline-1788d2f.md) has every figure, and the recipe
to rerun that design. **1788d2f is its last commit.** `damping.md`, `room.md` and `locality.md` describe it, and no longer the product.

The root was that a detour needed other nodes to change their tables, each spending its own hold, and that one number mixed distance with price.

## The model, written before the code

- The vector has one next hop for a destination. Its cost holds nothing that our own load changes. It does all repair.
- A route is the vector's path, up to 15 detours, and an assignment of one ingress's flows to them.
- **Invariant 1.** A route changes only in a negotiation, all at one instant, which spends the hold; or when a path fails.
- **Invariant 2.** Routing adds to a tunnel only what its owner granted, and takes off a full one only what its owner released.
- **Invariant 3.** Nothing that a neighbour says about detours is needed for safety. The trail stops revisits, the restart gate stops relaying, and every agreement expires.
- The marks of a tunnel lie in one order, and the gaps between them are all the hysteresis there is: Locality's 80% < fill 87% < full 92% < outbid 93.5% < brim 96% < overflow 97.5%.

## How the ingress learns a path

Only the first of these was built. The others were set aside by arithmetic, not by measurement.

| way | why, or why not |
|---|---|
| **each node's list of tunnels, passed down the vector's trees by subscription** | a list crosses 899 tunnels and not 7,000. A search is local, so an offer takes no extra round trip. Operators get a map |
| flooding the lists | eight times the bytes, for the same map |
| flooding load too | every ingress hears the same news at once, which is the herd. Load changes all the time |
| a query that walks round the full tunnel | each step is a round trip of up to 300 ms, and it finds only ways that leave near the tunnel. That was the old design's third limit on Locality |

The search is A* backwards from the destination, with the distances from the ingress as the estimate. One tree of those serves every destination.

A detour names **every** link, by its number at the node that owns it. Loose waypoints would be shorter. But the room that was granted is on tunnels, and a loose
path changes under the grant whenever a relay's vector does. That would also be a change that the ingress's hold knows nothing of.

## Getting to the model's delay

The throwaway model has 1.57 ms on `tidewell-peak` and 1.56 on `funnel`. These runs were given the true capacities, so that only the placement was on trial.
Each row is the last minute's p99 excess in ms, and adds to the rows above it that were kept.

| change | peak | funnel | kept |
|---|---|---|---|
| first version | 6.95 | 6.6 to 10 | |
| query the whole of each detour before offering, and wait 1.5 s for offers | 4.0 | | yes |
| a tolerance on the harm that a refused flow may accept | no effect | | at 3x |
| early auctions release only the share of the excess that the answers so far stand for | 5.96 | 10.07 | yes, for its loss |
| **outbidding**: a shortcut that gains 1.5 to 2 times the price may fill a tunnel to 93.5%, which then sheds again | **2.66** | **1.89** | yes |
| the same at 4 times the price | 3.06 | | |
| the same up to 91.5%, so that nobody is evicted | 4.74 | | |
| rounds of 800 ms | 1.99 | | |
| the price is the mean harm of what was shed, not the greatest | 1.93 → 1.64 | | yes |

**The wrong guess** was that a better first auction would do. No first auction can: the tunnel that a flow is moved onto fills first come, first served,
and one large flow with a near detour then keeps out dozens of small ones with far detours. Eviction is what lets a second round undo the first.

## Getting out of a gross overload

`tidewell-heavy` starts with tunnels offered several times their rate. Gbit lost in the run; 1788d2f loses 528 and the model 183.

| change | Gbit |
|---|---|
| at first | 561 |
| probes need not wait out the gap between control packets that is kept at start-up | 342 |
| auctions every 250 ms while traffic is being lost | 327 |
| a route that is excused offers by the map's guess at its path, with no survey, which would have to cross the overflow | 250 |
| a release is trusted for 1.5 s, not 2.5; the control stream's budget is not cut on a flooded link | 220 |
| asking fewer senders | no gain |
| a new round as soon as the excess has tripled | 229 → 227. Undone |
| rounds of 750 ms in an overflow, whose latecomers are asked again | 229 → 211, and calm after 5.2 s, not 6.3 |
| the same with 500 ms | 206, but calm after 13.8 s, and p99 on one `funnel` rose from 4.2 to 6.7 ms. Undone |
| the true capacities, for comparison | 180 |

So what is left over the model is the time that measuring takes.

## Control traffic

On `tidewell-sessions`, in kB/s a node. Hellos alone are 6.7, and the beats that find a failure in 0.2 s another 2.05.

| change | effect |
|---|---|
| refreshes travel in hellos, and a hop under half full reports only that it works | 15.7 → 13.6 |
| leave out lots whose harm is far over the last price | -0.3, and p99 rose to 2.5 ms. Undone |
| keep an unused detour 12 s, and review every 16 s | nothing |
| ask senders for 6 times the excess, not 12 | -0.8, and p99 rose from about 2.1 to 2.48 ms. Undone |
| the same with 8 times, later | 12.6 → 11.9, but p99 went from 1.89 to 2.13 ms, and to 6.6 on `funnel-sessions`. Undone |
| refresh faster than every 3 s only above five flows, not two | 12.6 → 11.8, with a p99 of 1.93 ms |

## What went wrong on the way

- **`elephant` stuck for a minute, three times over.** Each time the route's one change was made on a wrong figure. The owner's load lagged behind flows that had just begun, so offers now carry what the
  route is sending. A survey that had queued overwrote a newer report, so reports are ordered by when their probe left. A claim waited for a measurement, timed out, and was granted twice a lower bound.
- **A failure report went by the vector, which was itself under repair.** It now goes back along the detour.
- **A claim was granted through a draining node**, because the map was behind. The ingress now compares the costs that the claim saw with those it planned on. The worst outage of `tidewell-faults` fell from 2.6 to 0.6 s.
- **A restarted node relayed to a waypoint before it had that neighbour's table** (search seed 803). The gate was open, by its timeout, for the others.
- **Packets that come at random** pushed tunnels over the full mark and back. The gap between the marks now widens by the measured noise.
- **0.21% of flow-seconds were slow** on `tidewell-sessions`, whatever was changed. The simulator was charging a flow that had ended with the delay of no path.

[The hold](hold-and-excuses.md) has the rest: when a route may change twice in a minute.

## A negotiation that span

The reference `herd` ran for ten minutes of processor time and did not end. Claims went round after round, limited only by time, and a refusal from inside the site takes almost none.
A refusal is meant to teach the planner. One did not, so the planner asked again at once. Rounds of claims are now counted too.
The likely cause is that rates are rounded up on the wire, by up to 0.4%, so the planner sees room that the owner does not. Reporting that much more load with a refusal changed the herd's loss by a few percent, and was not kept.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

**Crowds.** An owner asks only its 64 heaviest routes one by one. All other routes of one ingress are a **crowd**, with one request, one offer and one release. They take their paths from the map, and survey none. Claims whose paths differ only in the last tunnel travel as one probe. So a route that leaves costs about 20 bytes, and each tunnel still grants only its room.

**Finding a path.** Every node's list of tunnels spreads along the vector's trees, and makes a **map**. It holds costs and never load. An ingress
searches it for the shortest path round the tunnels that it knows to be full, and a refused claim tells it of the next one.

Traffic that is being lost may fill a tunnel further than other traffic, and may take one that keeps failing. A flow that fits nowhere may take an idle tunnel that is too small for it, if it gets a quarter more through there and leaves a full one behind. A route on hold may take a shortcut over a tunnel that has just come back. A route forgoes a small gain if a far shorter path will open when a relay's hold ends.

**Who leaves.** A flow's **harm** is the delay that its detour adds, divided by its rate. So a few heavy flows with near detours leave, and many light
ones stay. The harm that a tunnel last had to accept is its **clearing harm**. A detoured flow that would gain well over the clearing harm may push back in, and the
tunnel then sheds again. Others look for a shorter path with room whenever their hold allows.

**New flows** start on the cheapest of the route's paths that would not overflow, counting the clearing harms of its full tunnels. So flows that come and go keep
their split, though no running flow moves. Short calls may be over before any load is reported, so each path also has a **quota**, which the forwarding plane enforces as flows start. If the next call would start on a path 1.8 times as slow as the shortest, the route finds a detour for it in advance.

**Priorities.** The lowest leaves first, and each has its own ranking and quotas for new flows. An owner's report says how much of its load *yields* to a higher priority, whichever ingress sends it. For `normal` that is at most the headroom between full and overflowing. Taking it makes the tunnel full, which turns away new `low` flows and sheds running ones as their holds allow. `high` disregards all other load while it has under half of a tunnel, and is never shed then, since it goes first in the queue. The lower ones may then leave an overflow in spite of their holds. On a shared uplink it has no such shelter, and takes only the headroom.

**Bursts.** A burst is over before an owner could shed it. So the ingress meters the rate at which a line would pass each flow's bursts of the last 20 to 30 s, with 50 ms of queue. A shortcut or a better next hop needs room for that rate. Flows that take a shortcut together share the room for one burst.
For a gain of over 50 ms, a flow that is not protected tries a line that has room for its bursts with 200 ms of queue. If receipts show that packets are lost there again and again, any line that its bursts fill counts as longer by the price of that loss, and by more than the flow gained. So it leaves when the hold allows, unless it is TCP or QUIC. It is moved between two bursts if need be, and so is one whose path is 1.8 times as slow as the shortest. After 10 s of silence a flow counts as new.

**Bulk.** TCP and QUIC flows that fill a tunnel are no overload, since games pass them in its queue. They move to where they would add more to the
total throughput, by a detour of up to their own delay or 15 ms, or any distance for twice the gain. They also leave a tunnel that is full of UDP which cannot.

**Failure.** A detour that fails falls back on the vector. One whose relay is drained still works, so its flows first look for other room, as soon as the vector avoids that relay. Flows also leave a path that drops their packets. With detours off, the vector alone keeps all five promises on a network that has room.
