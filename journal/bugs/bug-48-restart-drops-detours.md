# 48. A restart dropped the detours from and to the node

Fixed. Found by [the independent check](../independent-check.md) of 4e715d1, by a model that had not written the code.

**How it showed.** Flows that needed a detour lost packets around a restart of either end, up to 1,015 in one restart.

**Causes.** The stop's drain ended the node's own detours, which was bug 6. Detours were not handed to the next daemon. The other nodes gave up theirs when the last tunnel went down.
And the goodbye and the answer to a Pause could overtake packets that queued behind a pace.

**Fix** (`ingress/route/restart.rs`).
- The bequest has the paths of the host's flows, for each destination with a detour. The next daemon takes one up only when its first neighbour has sent its table and the destination has a fresh route. Packets wait up to 0.5 s for that. The path is probed at once.
- The vector is chosen afresh. If it picks another next hop, perhaps a detour's, its flows keep their old path as a detour.
- An ingress keeps a detour whose last tunnel goes down while the destination's record says drained. It drops it if the destination has had a route for a second and the tunnel is not back.
- A packet that waits at a relay keeps its waypoints.
- The goodbye and the answer wait up to 0.1 s for the queue. That part has no test of its own.

Safe restart is as it was: these paths carry only the node's own packets, and the trail guards them like any other.

**A mistake on the way.** The first version set no timer when the failure came in a notice, so the detour was sometimes dropped at its next refresh, up to 3 s later. The test looked for only a second, and passed. Restarting two nodes together under load showed it.

**Cost.** If the last tunnel of a detour to a drained node really fails, the detour lasts a second longer. Its packets follow the relay's vector meanwhile, or are lost if that leads back.
A daemon of 0d14617 leaves no detours behind, so the upgrade from it still loses them once.

**Tests.** `a_restart_loses_nothing_of_flows_that_need_a_detour` restarts each end, and lost 708 packets before. `restarts_lose_nothing_beside_tunnels_that_are_overloaded_nearly_full_drained_slow_and_narrow` has everything at once.

**A restart of the detour's relay.** Eight flows overfilled a tunnel of 6 Mbit/s, and the relay of their detour was restarted, one run each. With no other relay they lost 936 packets, or 265 if the ingress restarted too, which they must while nothing has room. With a second relay they still lost 203, or 8. That became [bug 271](bug-271-drained-relay-drops-detour.md).
