# A client with `announce_table = "main"` became an exit

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** It announced its own default route, never used the exit, and drew its neighbour's traffic.

**Cause.** The table was filtered by `accept` alone, and a client accepts the default route.

**Fix.** A default route is never announced from a table.

**Test.** `a_client_of_an_exit_does_not_announce_the_default_route_of_its_table`, on real daemons. It fails on 0d14617.

**Cost.** An exit that relied on that must list the route in `announce`.
