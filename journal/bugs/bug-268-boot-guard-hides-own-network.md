# Bug 268: the boot's guard for another node's wider prefix cuts a gateway off from its own network

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 25 caused it.

**How it shows.** A gateway reaches its /24 only by a /8, and another node announces the /16 between. From the boot until the daemon runs, the gateway's own traffic for the /24 is refused.

**Cause.** `neap guard` guards the /16 whole, where the daemon would leave the /24 out.

**Still open, and no fix was built.** Before the network is up, nothing says whether the /8 will come. Pieces from the state would leave the /24 to the default route if it does not, and today's error only refuses. A start that fails could read the routes and cut the pieces; that was weighed, and not built, as it needs most of the daemon's review of the host. `the_guards_from_a_boot_leave_a_gateway_its_network_inside_another_nodes` is expected to fail. A route for exactly that network avoids it.

**Closed since** by [the seal](../seal.md).
