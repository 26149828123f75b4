# The routes to a dead site were withdrawn hop by hop, and flapped meanwhile

**Found by** runs of 400 to 1,000 real daemons that lost a site. The routes stood for 18 s and more on a busy machine, though the site's return spread in 4 s.

**Cause.** A node gives a destination up only when all its feasible neighbours have. So a retraction takes the longest chain of falling labels, which is dozens of
hops where a site is a mesh, while good news takes the shortest. Each hop is slow on a busy host, which sends part-filled segments up to half a second apart.
Meanwhile every node moves from one dead route to the next, and announces each move.

The guess that requests kept reviving stale routes was mostly wrong: only 349 of some 28,000 changes were routes found again.

**Fix.** Every node already has every other's list of tunnels. When those no longer show a way to a destination, it is *in doubt*: its route keeps its next hop, makes no
optional move, and after a retraction takes no other without a newer seqno, or news that a tunnel has come up. The retraction then runs straight down the routes in use, and
does not wait for other messages to gather. Nothing changes on the wire, and the lists of 0d14617 serve as well, though its own routes still try every path among themselves.

Withdrawing routes on the map's word, or flooding a notice of death, was rejected: the map is late at every quick restart, and would cut off a node that is already back.

A first draft took only a new edition or seqno as a sign of life. A node that came back from a short cut then asked every destination for a seqno, and a late map
cost a returning node a round trip. The tests showed both. One limit remains: a chain of dead routes that formed before the map's word came is still retracted hop by hop, though promptly.

**Measured** in the simulator, one run each: `generate provider` with 400 nodes, 3,111 tunnels and 4,000 light flows on one host of 12 cores. The 16 nodes of the site that sends most are killed.
Their neighbours notice after 3 s, because the host is busy.

| | last change of a route to the site | changes of those routes | flaps in the tables |
|---|---|---|---|
| 0d14617 | 15.1 s | 28,351 | 2,463 |
| with doubt | 8.9 s | 15,534 | 0 |
| and prompt retractions | 6.8 s | 16,125 | 0 |

The last two rows are of the first draft. With the final code, 900 nodes on 26 cores lost their last route to a site after 7.4 s, without a flap. On 56 real daemons, half of them 0d14617, the
death and return of a site broke no promise. Each ran once.

**On 400 real daemons** with 16,000 flows, at 2061bbb, on an otherwise idle machine of 32 cores. The same site of 16 is killed at 20 s and started at 50 s.

| run | wait for a core | the wave of route changes after the death | flaps | longest outage between live nodes, at the death; at the return | broken |
|---|---|---|---|---|---|
| 1 | 4.0% | 5 s | 0 | 1.9; 1.4 s | nothing |
| 2 | 2.7% | 5 s | 0 | 1.0; 1.5 s | nothing |
| 3 | 4.9% | 5 s | 0 | 2.2; 3.7 s | Locality, for one flow at 1.8 ms beside 0.5 (bug 81) |

The wave is read from the report's count of changes in each second, which has at most 14 in any later one before the return. The lab has no shared addresses, so a flow to one was not part of these runs.

**Tests.** `the_routes_to_a_dead_node_go_without_trying_every_path` failed before. `a_node_that_returns_is_reached_at_once_and_a_late_map_takes_no_route_away` guards the other side.
In the model check, `a_wrong_or_late_doubt_cuts_nobody_off` lets any node doubt a live destination at any moment.

**Cost.** A search of the map whenever a list gains or loses a tunnel, at most once for each round of hellos. If the map is wrong just when a next hop fails, that repair takes a round trip to the destination.

Doubt now comes sooner: see [one change for one death](../one-change-for-one-death.md).
