# Bug 969: renumbering a bound device drops its tunnel for 1.5 s

**Found by** the tester of the fixes to packets and connections, a Claude model that had not written them.

**How it showed.** A called node with `bind = "eth0"` got a new IPv6 address, and its old one was deprecated and then deleted. 0.4.0 lost nothing.

**Cause,** from reading. Since [bug 912](bug-912-bound-device-answers-from-elsewhere.md) the source is pinned, and only a peer with an `endpoint` looks for another.

**Fix.** A bound node that is called at the address which the kernel would choose leaves that choice to the kernel, until the tunnel fails. So it moves as soon as the old address is deprecated. Waiting for the deletion alone still lost two pings.

If the source is pinned, then while an address that the host had is gone, the kernel chooses the source, and the peer follows. That now holds for a called node without `bind` too. An address that the host never listed stays pinned, as it may be in a local route.

**Test.** `a_called_node_that_is_bound_to_a_device_stays_up_when_its_ipv6_address_is_replaced` failed before.

**Cost.** A lookup for each encrypted peer at each tick.

**A regression, and the second fix.** The fix's tester, a Claude model, found that such a node lost its tunnel for 1.2 s when it only gained an address, if the caller had a stateful firewall. So the source is now always pinned. When the kernel comes to prefer another, a scout leaves from that, and the tunnel moves only if the peer answers there.
Moving at the deprecation would have lost packets where an address is deleted without one, and behind the firewall too.
`a_called_node_that_is_bound_to_a_device_stays_up_behind_a_firewall_…` failed before. The cost is a route lookup for each such tunnel at each tick, and at most 200 a second in all.
