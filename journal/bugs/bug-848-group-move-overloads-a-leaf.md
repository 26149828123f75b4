# Bug 848: a group's move overloaded a leaf's tunnel

Found by the independent check `core`, made by a model that had not written the code, on real daemons. 0.3.0, which has no groups, passes.

**How it showed.** A trunk became 4 ms longer. The group's route moved to another gateway, whose tunnel to the leaf was too narrow. The flows lost 38% for the whole hold, beside their idle old path.

**Cause.** The move claimed the whole group's rate along the path to its lowest member, without the last tunnel. So it asked neither any leaf's tunnel, nor a tunnel between gateways that only another member needs.

**Fix.** Each member that has traffic or detours negotiates for itself, with its own rate on its own whole path. The claims add up where the paths share tunnels. The next hop changes only when all have a grant (`ingress/switch.rs`).
If one is refused, the others give their room back, and their flows look for shortcuts as any do. A route to a single node is the same code with one passenger.

Putting the last tunnel into the one claim would have passed the script. But it asks the lowest member's tunnel for everybody's traffic, and the others for nothing.

**Cost.** A move takes three probes for each member with traffic, where it took three in all. One member without room keeps the whole group on the old next hop.

**Tests.** `a_groups_route_asks_for_room_on_each_members_whole_path` failed before. `a_groups_route_moves_if_each_members_tunnel_has_room_for_its_own_traffic` guards against asking too much.
