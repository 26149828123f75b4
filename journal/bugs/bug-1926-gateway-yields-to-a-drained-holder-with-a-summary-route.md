# Bug 1926: one summary route on an anycast holder makes a gateway yield to it, even while it is drained

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. The fix of bug 1713 caused it. The finder's report comes first.

**Rank 1** (a drain moves nothing), another shape of 1848. **A regression:** 0.5.0 passes.

Node 2 has 10.7.0.99 on `lo`, in no LAN of its own. It also has a route to 10.0.0.0/9 by its site's router. Node 3 is four times nearer, and forwards the address to a server on its LAN. All calls go to node 2, and its drain is refused. After `drain --force`, 0 of 50 new calls go to node 3. When the drained node then stops in order, calls fail for about 3.5 s. On 0.5.0 node 3 gets all calls, and none fails.

It failed 3 runs of 3. the control (no summary route) passes.

**Promise.** H13 and O5. guide/subnets.md states the rule about wider routes, but its advice and the changelog's step cover only a holder that has the address "in a LAN of its own".

**Cause,** from reading. `crates/host/src/ways.rs:85` takes any wider route for the address's network, even one by a router, so the claim is `Held`. `best_claim` (`crates/node/src/prefixes/floating.rs:69`) still counts drained and stopping nodes, as 1848 reported.

**Fix.** A holder's address counts as floating only inside a network that the host is connected to. It costs nothing. `a_gateway_goes_on_forwarding_an_anycast_address…` now gives the holder a summary, and failed before. The finder's script held once.
