# Another node's wider prefix hid a gateway's network

**Found by** a tester of the host, a Claude model.

**How it showed.** Once a hub announced 10.0.0.0/8, no client reached the 10.5.0.0/16 that a gateway had behind its default route.

**Cause.** The hub's route, or its guard, was longer than the gateway's own way there. The main table has no means to pass one route by for a shorter one.

**Fix.** Such a prefix is routed in pieces that leave the network out, but only where the host's own route is shorter, or the pieces would win over that route. The network of the node's own address hid one likewise, by a route that the kernel makes. That network's guard is now split too, and the kernel's route is taken away for as long as it is.

**Test.** `another_nodes_wider_prefix_leaves_a_gateway_its_networks` and `the_network_of_the_nodes_own_address_leaves_a_gateway_its_networks`. Both failed before.

**Cost.** More routes on such a gateway, and a read of the main table every 5 s, or less often if it is large. In a split network of its own, an address that has no route yet is refused by the kernel. The kernel brings an IPv6 network's route back for a moment at each start. The pieces caused [bug 127](bug-127-pieces-outlive-their-prefix.md).
