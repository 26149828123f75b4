# The vector prefers a path of over 64 hops (open)

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** After a cut, a route took a chain of 66 short tunnels in place of a sound one of 60 ms, and every packet ran out of its TTL.

**Cause.** Updates carry no count of hops, and routes compare only their metrics.

**Not fixed.** A run of updates has no room for a further field that 0d14617 would skip, so the count needs a message of its own, and relays of 0d14617 would drop it.
A count also does not settle it: each node announces one route, and the nodes near the destination rightly prefer the chain. No attempt was made.

**Test.** `a_slow_tunnel_is_preferred_to_a_path_that_no_packet_survives`, which is expected to fail.
