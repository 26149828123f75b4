# A remote node could take a neighbour's address on a DHCPv6 LAN

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** The host's connections to its neighbour were answered by the node that announced that address, and its packets were believed.

**Cause.** The host's own networks came only from the lengths of its addresses.

**Fix.** A network also counts if a router advertises it as on-link, or if a route without a gateway puts it around a /32 or /128 of that interface. Only interfaces with neighbours count: a VPN's route for 10.0.0.0/8 would otherwise refuse the whole overlay.

**Test.** `a_lan_that_only_a_route_tells_of_is_the_hosts_own`, on real daemons. It fails on 0d14617.

**Cost.** Two filtered dumps, and one for each such address, when an interface, an address or such a route changes. They take a hundredth of the thread's time at most.

A tester of the fix pointed out that `10.0.0.0/8 dev eth0` beside a /32 would refuse the overlay too. So a route around such an address counts only from a length of 20, or 64 for IPv6.
