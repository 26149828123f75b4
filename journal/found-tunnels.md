# Tunnels that are found

## The problem

Neap finds the best path among the tunnels that there are. But on real delays between cities, a mesh of hubs and near neighbours is about 50 ms from the best possible for one pair in a hundred. A full mesh would mend that, at the price of its hellos. So relays now measure direct paths, and open the few tunnels that matter. [The guide](../docs/guide/discover.md) says how that looks, and [the manual](figures-before-0.5.0.md#found-tunnels) has the final figures and the data's source.

The mechanism is the crate `finder`, which has no I/O or clock, and which both the simulator and the daemon run.

## Who decides

| option | why not, or why |
|---|---|
| One node plans for the fleet | It needs an election, and every measurement sent to it. Only weighed. `neap map --advise` is this, with the operator as that node. |
| Each pair of sites picks its pair of relays by a hash | That pair may be the one which a firewall blocks. Only weighed. |
| **Each path decides for itself, when its turn comes** | Chosen. One end measures, compares with the map, and asks the other. Time stands in for a plan: short paths go first, and the paths between the same two sites take turns. |

The comparison is with the map and not with the route's metric, since a route that is on hold hides a tunnel that has just opened.

These are single simulations of 60 cities under load, for 480 s, from 296 tunnels. The excess is over all possible tunnels, in the last minute.

| option | found | p99 excess, ms | last opening, s | flaps in the tables |
|---|---|---|---|---|
| no discovery (idle, 90 s) | 0 | 53.3 | | 0 |
| no wait by delay | 229 | 2.48 | 67 | 0 |
| a wait of 500 times the path's delay | 140 | 2.53 | 116 | 0 |
| **1,500 times** | 136 | 2.53 | 278 | 0 |
| 3,000 times, which meets the cap of 270 s | 149 | 2.53 | 326 | 0 |
| `least_gain` of 1 ms | 237 | 1.03 | 295 | 0 |
| `least_gain` of 5 ms | 72 | 4.82 | 278 | 0 |
| an opening counts as a change of topology | 136 | 2.48 | 278 | 558 |

500 times is nearly as good here and much sooner. I kept 1,500 because a relay among 213 needs 80 s to measure each of its paths three times, and a path that is measured late misses its turn. I did not try 500 there.

With four relays in each of the 60 cities, taking turns opened 223 tunnels. Without turns it was 712, for a p99 of 2.38 ms in place of 2.48.

## Neap's own doing

A link that comes up frees routes from their hold, here and far away. For a found tunnel that would be Neap excusing its own flaps, as the table's last row shows. So the link carries a mark, and neither its coming nor its going opens a settling window.

Closing was harder than opening:

| option | why not, or why |
|---|---|
| Drain it | A drain is a change of topology too. Only weighed. |
| One large penalty | Other nodes take a cost that more than doubles for a failure. Only weighed. |
| **A penalty that rises in steps** | Chosen. Routes leave as their holds allow and where there is room, and the tunnel closes when neither end has used it for 10 s. |

A tunnel is useless only if other tunnels are faster both ways. Closing those that save little would be tidier, but two such tunnels can each be the reason for closing the other.

## What the runs found

- In random fleets whose new tunnels lost large packets, 3 of 40 flapped: the hole showed one way only after routes had moved. A tunnel under test now sends padding at once, and none of the same 40 flaps.
- The lab first took 5 s of silence on a tunnel for its closing, and so misread stalled daemons. It now waits 20 s.
- On starved daemons the hosts' own delays raise every cost in the map, and after five minutes that opened a second wave of tunnels. I left that, as those relays really are slow.

The random fleets had 6 to 14 sites, with up to three relays and two leaves each:

| fleets | runs | broke a promise |
|---|---|---|
| under load | 140 | 1, Locality |
| with kills, pauses, cuts and lost disks | 40 | 1, a protected flow's flap at a pause |
| a quarter of the new tunnels lossy, policed or with holes | 40 | 4, Locality |
| half of the paths grow longer, so that 65 tunnels close | 24 | 0 |

In four of the five breaches of Locality a flow moved once while tunnels were opening, and the hold then kept it from a far better one. In the fifth the faster tunnel had a size hole. The hold ranks higher, so they stay in [the known issues](../docs/known-issues.md#lasting-loss-and-slow-paths).

Among 213 cities under load and 14 faults, Bounded flapping broke. Of the 9 flaps in the tables, the five that the report lists came 1.4 s after a mend. I think that they were large gains which were waiting for their hold, but have no trace of them. Of the 22 on the wire I traced two. In both, a detour had come to follow the route, and the judge seems to charge the next node's change to the source.

## Real daemons

I ran 60 daemons on four cores of a busy machine five times, and only the last kept every promise.

| run | found | p99 excess, ms | what broke |
|---|---|---|---|
| 1,770 flows, short of CPU | 134 | 13.7 | flaps at a stall |
| 300 flows, beside a run that took all cores | 132 | 4.04 | the run was invalid |
| the same again | 141 | 3.98 | flaps, and flows dark for up to 25 s |
| 300 flows | 137 | 3.89 | 340 flaps, after two daemons had each stood still for 0.95 s |
| the same, watched for stalls | 135 | 3.77 | nothing |

Both stalls of the fourth run began as a route with traffic moved to a new tunnel. I did not find their cause, and the fifth run had none to look at.

A found peer first counted as an endpoint like any other, and so kept a network that was later announced around it out of the overlay. An operator chooses the inventory's endpoints, but nobody chose this one. So the tunnel now gives way.
