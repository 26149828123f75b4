# Bug 126: when one gateway died, the other stopped routing between its own networks

Found by a tester of earlier fixes, a Claude model that had not written them. The fix of bug 20 caused it.

**How it showed.** A gateway announces a summary, and has routes to two of its networks by two routers. Another gateway that announces those networks dies. All that the first routes from one network to the other is then dropped.

**Cause.** One table held the lost prefixes whose packets a router may send back, and every router's interface looked in it. Besides, a packet from any machine behind the gateway was taken as proof that the prefix was not there, though only its own router's packet proves that.

**Fix.** Each interface has its own table, with only the prefixes that the host would route back out of it. A prefix that the host has a route of exactly that length to is left out, and so are longer routes inside one. A prefix counts as known to come back only if the packet came from its router.

**What cannot be fixed.** With two routers on one interface and only wider routes, what one sends to the other looks to the kernel's routing just like what the other sends back. It is dropped, as it must not circle. A route for exactly that network ends it. `a_gateway_goes_on_routing_between_two_routers_on_one_interface_when_another_gateway_dies` is expected to fail.

**Test.** `a_gateway_goes_on_routing_between_its_networks_when_their_other_gateway_dies`, whose first version passed without the fix, as its summary was never announced, and `a_gateway_with_only_wider_routes_goes_on_routing_between_its_routers_when_another_gateway_dies`. Both failed before.

**Cost.** Tables from 632,900,000 on. A machine on the router's LAN that sends straight to the gateway no longer teaches it anything.

**Closed since** by [the seal](../seal.md).
