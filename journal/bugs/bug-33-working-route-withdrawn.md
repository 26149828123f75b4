# A network stayed withdrawn though the kernel had its route

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** A route was changed without a gap, or BIRD's copy of the standby's route stood beside it. The network was not announced again.

**Cause.** The mirror took two IPv4 routes with one next hop for the same, so deleting one removed both. And a copy of ours hid every route to its prefix.

**Fix.** Routes are told apart by all that they have, a deletion that fits none has the table read again, and the table is read regularly anyway. A copy hides only the hops of its own metric.

**Test.** `a_network_stays_announced_beside_a_copy_of_the_overlays_route_and_through_a_change_without_a_gap`, on real daemons. It fails on 0d14617.

**Cost.** If the copy has the lower metric, the network's packets go back into the device until the other daemon has removed it.
