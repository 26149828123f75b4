# The vector preferred a path of over 64 hops (partly fixed)

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** After a cut, a route took a chain of 66 short tunnels in place of a sound one of 60 ms, and every packet ran out of its TTL.

**Cause.** Updates carry no count of hops, and routes compare only their metrics.

**Fix.** The map has the hops. If a node's shortest path to anyone has over 64, it works out each neighbour's paths, and ranks as failed those that are too long and have the length that the neighbour announces.
Such a route is still used if there is no other, so a wrong map cuts nobody off. A count in the updates was rejected: they have no room for a field that 0d14617 would skip.

**What is left.** Each node has one route. A node 64 hops from the destination rightly keeps the chain, so a node behind it that has no other neighbour still gets 65.
Turning away at fewer hops would only move that edge, and would break Locality for the nodes in between. The first form of the test asked for this too, and failed.

**Tests.** `a_slow_tunnel_is_preferred_to_a_path_that_no_packet_survives` was expected to fail, and now passes, as does `a_repair_takes_no_path_that_no_packet_survives`. `a_node_whose_only_neighbour_is_64_hops_away_takes_a_path_that_packets_survive` is expected to fail.

**Cost.** In a network of over 64 nodes, one search of the map at most every 2 s while tunnels come and go. While a path is too long, one more for each neighbour.

## Closed later
The edge does not move if a node turns away only for one that needs it to. Each node now gives every node a budget of hops for the destination, from the far end inwards: 64, or one less than that of a node behind it that has no neighbour whose path fits.
This replaces the first rule. A rule for nodes with a single neighbour would have been cheaper, but fails for a site behind two gateways, which now has a test over all pairs. The test above is a plain one.

An ordinary network still takes one search. One with a path of over 32 hops takes two more for each destination in doubt, spread over several turns. The new rule trusts the map's paths, where the old one also compared the announced metric; a mistake still only ranks a route last.
