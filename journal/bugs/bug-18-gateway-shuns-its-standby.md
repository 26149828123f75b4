# A gateway whose port was down refused its standby

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** The gateway's own traffic for the LAN left in the clear, and the LAN could not reach it. With only the carrier lost, that traffic was dropped.

**Cause.** The networks of every interface counted as the host's own, whatever its state. Without a carrier the kernel also keeps using the LAN's route, which beats ours.

**Fix.** The networks of an interface that is down no longer count. Those of one without a carrier still do, unless this node has withdrawn them. While another node serves such a network, its two halves are routed into the device, and so win over the dead route.

**Test.** `a_gateway_whose_port_fails_reaches_its_lan_by_the_standby_until_the_port_is_back`, on real daemons. It fails on 0d14617.

**Cost.** Another node's prefix inside the network of an interface that is down is now accepted. A dead route to a single address has no halves, and still wins.

Setting `ignore_routes_with_linkdown` on the LAN was weighed and not built: it changes an interface that is not ours, and sends the host's traffic to the default route until the standby's route is there.
The fix broke a test of names that are not UTF-8, whose interface was down. It now brings it up.

**A first version could lock a host out.** With a `table` of one's own, the standby's guard hid the LAN if the port returned while the daemon was stopped. A tester of the fix, a Claude model, found that. A lost network now looks in the main table ahead of the operator's rule: `a_lan_that_returns_while_the_daemon_is_down_is_not_hidden_by_a_guard_in_the_operators_table`.

**A second test was changed.** `a_neighbour_cannot_take_the_default_route_or_the_hosts_networks` never brought its LAN up, and failed in CI after this fix. It now does, with the same assertions.
