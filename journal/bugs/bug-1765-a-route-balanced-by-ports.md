# Bug 1765: behind a route that is balanced by ports, half of large transit is lost

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** A relay's default route had two next hops, and the tunnel's had an MTU of 1,400. The limit came and went twice a second.

**Cause.** The MTU was asked for from a random port, which took either next hop.

**Fix.** It is asked for on the tunnel's own port. See [the design](../tests-take-the-way-of-the-data.md).

**Cost.** None is known.

**Test.** `the_mtu_is_that_of_the_route_for_the_tunnels_own_ports`.
