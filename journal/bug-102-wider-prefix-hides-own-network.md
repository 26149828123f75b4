# Another node's wider prefix hid a gateway's network

**Found by** this round's tester of the host, a Claude model.

**How it showed.** Once a hub announced 10.0.0.0/8, no client reached the 10.5.0.0/16 that a gateway had behind its default route.

**Cause.** The hub's route, or its guard, was longer than the gateway's own way there. The main table has no means to pass one route by for a shorter one.

**Fix.** Such a prefix is routed in pieces that leave the network out, but only where the host's own route is shorter, or the pieces would win over that route. Still open: the network of the node's own address hides one likewise, by a route that the kernel makes.

**Test.** `another_nodes_wider_prefix_leaves_a_gateway_its_networks`. `the_network_of_the_nodes_own_address_leaves_a_gateway_its_networks` is expected to fail.

**Cost.** More routes on such a gateway, and a read of the main table every 5 s, or less often if it is large.
