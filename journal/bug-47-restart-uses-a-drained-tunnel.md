# 47. For a second after a restart, traffic took the direct tunnel, even a drained one

Fixed for drained tunnels; a slower one can still be used for a moment (below). Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code. The check of the operator's tools found it too.

**How it showed.** A flow with a sound way round lost 0.85 s of packets on a drained stand-by at every restart. The restarted node's own packets took that tunnel as well.

**Causes.** There were four.
1. A neighbour led all packets for the restarted node over the direct tunnel for a second, whatever its route.
2. Relayed packets that had waited were given that tunnel as a waypoint.
3. Both sides let their waiting packets go by the first route that came.
4. A link's first cost in a new epoch left out a drain by its far end, until the next tick. This showed only after the other three were mended.

**Fix.** The direct tunnel is used early only if it was about as good as the route before the stop. It is a waypoint only if the route leads along the packet's trail. Packets wait up to 0.5 s more while the only route is a last resort, or a direct tunnel that is clearly worse than the old route (`node/returns.rs`). The first cost includes the drain.

**What failed.** Leading early only over the old next hop cost a round trip where two ways were equal, and broke the test of the longest wait. Nodes two hops away then waited up to 0.25 s too long, because a tunnel on probation passed for a last resort. Ending the restarted node's wait when its gate opened was too early, as the better route was not yet feasible.

**What is left.** Beside an undrained tunnel that is slower, the vector itself can choose that tunnel for 0.2 to 0.9 s, as a tunnel that has carried data returns on probation, and an idle one does not. With a thin tunnel, one restart of four lost 0.5 s of packets, before the fix of bug 7. The first guess was that news of the better way came late; sending it at once changed nothing, and was taken out again. It is listed with bug 59.

**Cost.** Packets wait 0.5 s if the better way does not come back. A later tester found that they also did in the upgrade from 0d14617, if the only way was drained. The wait now ends once all neighbours' tables are in and none has a better route. Only that tester's script shows this.

**Test.** `a_restart_sends_nothing_over_a_drained_tunnel_in_either_direction`. It failed before, with 95 and 539 packets on that tunnel.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that a drained node with a dead peer always waited the whole 0.5 s, as all its routes count as last resorts. The node's own drain no longer counts, and the last daemon says which routes were last resorts already. `a_drained_node_with_a_dead_peer_holds_its_packets_no_longer_for_that` failed on the first version. The tester also saw about ten packets cross a drained tunnel after SIGKILL, and neighbours of 0d14617 still use it for a second.
