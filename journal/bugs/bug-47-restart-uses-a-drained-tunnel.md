# 47. For a second after a restart, traffic took the direct tunnel, even a drained one

Fixed. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code. The check of the operator's tools found it too.

**How it showed.** A flow with a sound way round lost 0.85 s of packets on a drained stand-by at every restart. The restarted node's own packets took that tunnel as well.

**Causes.** There were four.
1. A neighbour led all packets for the restarted node over the direct tunnel for a second, whatever its route.
2. Relayed packets that had waited were given that tunnel as a waypoint.
3. Both sides let their waiting packets go by the first route that came.
4. A link's first cost in a new epoch left out a drain by its far end, until the next tick. This showed only after the other three were mended.

**Fix.** The direct tunnel is used early only if it was about as good as the route before the stop. It is a waypoint only if the route leads along the packet's trail. Packets wait up to 0.5 s more while the only route is a last resort, or a direct tunnel that is clearly worse than the old route (`node/returns.rs`). The first cost includes the drain.

**What failed.** Leading early only over the old next hop cost a round trip where two ways were equal, and broke the test of the longest wait. Nodes two hops away then waited up to 0.25 s too long, because a tunnel on probation passed for a last resort. Ending the restarted node's wait when its gate opened was too early, as the better route was not yet feasible.

**The slower tunnel.** After that fix the vector itself still chose an undrained, slower tunnel for 0.2 to 0.9 s. A tunnel that had carried data came back on probation, and an idle one did not. Each restart also counted as a failure towards shunning.
The first guess was that news of the better way came late; sending it at once changed nothing, and was taken out again. Now an epoch that the neighbour ends after a Pause is no failure: its link gets no probation and no strike. It is still tested once.

Three more causes showed under load, in the fixer's own runs:
- Between a link's new epoch and its greeting nothing was held, so waiting packets could leave by a route that was about to be retracted.
- A node's own drain was in its route's metric, but not in that of the direct tunnel. So a node that was drained, or stopping too, took any direct tunnel for a good one, and lost 80 packets on a thin one.
- After a drain and a stop within one second, the better way came back only after 0.4 s, probably as the links gather their messages after much news. The wait had ended by then. Beside a last resort it now lasts the whole 0.5 s.

**Cost.** Packets wait 0.5 s if the better way does not come back. A later tester found that they also did in the upgrade from 0d14617, if the only way was drained. The wait now ends once all neighbours' tables are in and none has a better route. Only that tester's script shows this.

**Test.** `a_restart_sends_nothing_over_a_drained_tunnel_in_either_direction`. It failed before, with 95 and 539 packets on that tunnel. `restarts_move_no_packet_to_a_slower_tunnel_that_was_idle` failed with 360, and `a_drained_node_sends_nothing_over_a_drained_tunnel_when_its_neighbour_restarts` failed too.
`a_link_is_avoided_only_after_restarts_that_were_not_announced` has the core's part.

**The fix under test.** A new tester, a Claude model that had not written the fix, found that a drained node with a dead peer always waited the whole 0.5 s, as all its routes count as last resorts. The node's own drain no longer counts, and the last daemon says which routes were last resorts already. `a_drained_node_with_a_dead_peer_holds_its_packets_no_longer_for_that` failed on the first version. The tester also saw about ten packets cross a drained tunnel after SIGKILL, and neighbours of 0d14617 still use it for a second.
