# Bug 126: when one gateway died, the other stopped routing between its own networks

Partly fixed. Found by a tester of this round's fixes, a Claude model that had not written them. The fix of bug 20 caused it.

**How it showed.** A gateway announces a summary, and has routes to two of its networks by two routers. Another gateway that announces those networks dies. All that the first routes from one network to the other is then dropped.

**Cause.** One table holds the lost prefixes whose packets a router may send back, and every router's interface looks in it.

**Fix.** A prefix that the host has a route of exactly that length to is left out of the table.

**What is left, by reading.** The same can happen between two routers that have only wider routes, or to a longer network inside the lost prefix. A table for each interface would end the first.

**Test.** `a_gateway_goes_on_routing_between_its_networks_when_their_other_gateway_dies`. Its first version passed without the fix, as its summary was never announced. The present one failed.
