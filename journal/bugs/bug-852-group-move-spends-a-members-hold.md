# Bug 852: a group's move spent a member's hold

Found by the independent check `core`, made by a model that had not written the code, on real daemons. 0.3.0 passes.

**How it showed.** A flow to a site's second leaf stayed on a detour of 30 ms for 116 s, beside a path of 4 ms with room.

**Cause.** When the hold ended, only the group's lowest member was asked whether it had detours. So the route moved as an idle one, and started a new hold for every member, without moving the flow.

**Fix.** That of [bug 848](bug-848-group-move-overloads-a-leaf.md). A member with detours is a passenger too, and all passengers' flows move at the instant of the change.
Those that are ready wait for the others for as long as their grants last, which is 1.8 s. A member that has found no room by then keeps its detours, as a single route would.

**Test.** `a_groups_move_takes_the_detoured_flows_of_all_its_members_along` failed before.
