# An unseen default gateway passes for a network's router

**Found by** reading, by the model that wrote [the seal](../seal.md).

**How it showed.** With no daemon running, the guard routes flushed, the network's route lost and a new default gateway on its interface, its packets go there.

**Cause.** The seal allows any unknown next hop there, for redirects and changed routers.

**Fix.** None. On paper, both give the same packet, and IPv4 lets the last hook ask nothing of routing.

**Test.** `nor_does_it_take_one_that_no_daemon_has_seen` is expected to fail.

## Partly fixed since

The seal cannot ask routing, so routing refuses by itself: a pair of rules, a barrier, gives each routed network any route but a default route. That outlasts a flush of the routes, in both IP versions.

A realm on default routes was dropped on paper, as the kernel caches one realm for all routes that share a next hop. Refusing an unknown router unless the rules are there would turn the rest of this leak into a lock-out.

**Test.** `a_lost_network_takes_no_new_default_gateway_when_the_routes_are_flushed`. With the rules gone or passed too, a new router and a new gateway give the same packet, and `nor_when_the_rules_are_flushed_too` is expected to fail.

**Cost.** Two rules for each of at most 16 networks of each IP version. Further networks have none, nor has one that holds a peer.
