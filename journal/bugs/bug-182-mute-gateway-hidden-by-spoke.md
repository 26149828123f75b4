# Bug 182: a spoke hid that a gateway could not answer

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. It is what was left of bug 151.

**How it showed.** A gateway's way back dropped all data. Its client left it, unless another spoke with `transit = false` had tunnels to both gateways.

**Cause.** The search for a sound way back went through that spoke.

**Fix.** It ends at a node that lists all its tunnels as failed, as such a spoke does.

**Test.** `a_node_that_is_never_transit_is_no_way_back`, which failed before.

**Cost.** None.
