# A flap of the default route withdrew a network for good

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** A gateway reached its network by a wider route to its router. Its default route was away for 2 s, and from its return the network stayed withdrawn, also after a restart.

**Cause.** Without the default route the same wider route ranked higher, and the best rank was kept.

**Fix.** What is remembered no longer depends on the default route. A route ranks higher only if it leads elsewhere than the widest route around the network. A route to a single address, or a /32 on a dead interface, raises nothing: each could have withdrawn a working network in the same way.

**Test.** `a_network_behind_a_wider_route_outlasts_changes_of_the_default_route_and_a_passing_container`, on real daemons. It fails on 0d14617.

**Cost.** None in speed. A rank that 0d14617 saved wrongly cannot be told from a right one, so a gateway that is already hit needs one reload without the network.

The first idea was to rank a wider route high only while a default route led elsewhere. A failover of the uplink and back would have poisoned that too.
