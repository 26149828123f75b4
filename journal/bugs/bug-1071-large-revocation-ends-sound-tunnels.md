# Bug 1071: a revocation in a large policy ended sound tunnels

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 950 caused it.

**How it showed.** Twenty branches fetched the policy from one hub, and after 10 s the other hub ended all its tunnels to them.

**Cause.** A hub saw only the requests that were put to it.

**Fix.** A node that is fetching tells its other neighbours how far it has come, by a request for no pieces.

**Test.** `nor_does_it_end_the_tunnel_to_a_second_hub_that_is_not_asked_for_it`, which fails without that.

**Cost.** One small frame to each such neighbour every 2 s of a fetch.
