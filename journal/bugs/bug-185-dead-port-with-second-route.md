# Bug 185: a gateway without carrier stayed a black hole if it had another route around its LAN

**Found** by a tester of the fixes, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The gateway went on announcing the LAN, and neither it nor the senders reached it, beside a sound standby.

**Cause.** Any live route counted as a way. But the kernel goes on using a route without carrier, unless `ignore_routes_with_linkdown` is set, so it never took the other.

**Fix.** A route is no way while one without carrier, which the kernel still uses, wins over it for the whole network.

**Test.** `a_route_that_a_port_without_carrier_hides_is_no_way_to_a_lan`, which failed before.

Of two routes with the same prefix and metric, as with two ports on one LAN, the live one still counted. The daemon now takes their order from the kernel's dump. `of_two_ports_on_a_lan_the_one_that_the_kernel_uses_must_have_its_carrier` failed before.

**Cost.** None is known.
