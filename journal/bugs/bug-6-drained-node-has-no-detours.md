# A drained node's own traffic got no detours

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** A node sent 5.6 Mbit/s over two ways of 4. After `neap drain` it lost 31%, with one way idle.

**Cause.** A drain makes each of the node's links a last resort. The map left last resorts out of its graph, and the ingress dropped any detour that crossed one.
So no path at all was left. The same held for every flow to a node behind a drained gateway or tunnel.

**Fix.** The graph keeps last resorts, and a detour may have as many of them as the shortest path has. A detour is dropped for a last resort only if the vector avoids it.
Ratios of delay leave out the last resorts that both paths have. A node that is never transit now lists its tunnels as failed, so that they stay out of other nodes' graphs.

**Tests.** `a_drained_nodes_own_flows_take_detours` and `flows_that_cannot_avoid_a_drained_node_take_detours` each lost 18% before.
`no_detour_crosses_a_drained_node_that_the_vector_avoids` guards the other side.

**Cost.** None that was seen.
