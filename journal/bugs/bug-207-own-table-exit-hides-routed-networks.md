# Bug 207: an exit in the operator's table hid a gateway's routed networks

**Found** as a lead by a Claude model that read the code, and confirmed on real daemons by the model that fixed it.

**How it showed.** A gateway with a `table` of its own accepted an exit. It went on announcing a network behind its router, and sent that network's packets back into the overlay.

**Cause.** The exit's route had holes only for the networks that the host is attached to.

**Fix.** It has one for each network that the node serves, for as long as the host has a way there.

The test then showed a second fault. `ip route add ... via ROUTER` bound the new route to the overlay's device, as the kernel looks for a gateway only among routes of link scope, and so passed the holes by. They now have that scope. Holes that 0d14617 left keep theirs until the next boot.

**Test.** `an_exit_in_the_operators_table_leaves_a_gateway_the_networks_behind_its_router`, which failed before.

**Cost.** A route for each such network. When the host loses its way there, its own traffic follows the main table for up to a second, as for a LAN, and not the exit.

**A second lead** was that the host's own port 22 is shut there while the exit is lost. It is shut whether the exit is lost or not, as on 0d14617: the operator's rule for all traffic takes the answers to the exit, and the manual says that those rules decide. Passing all traffic from an outside address by was set aside for bug 106 and again now, as the operator may mean it to take the exit. `the_hosts_own_port_answers_from_outside_beside_an_exit_in_the_operators_table` is expected to fail.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
