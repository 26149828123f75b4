# Bug 1011: `neap sla` called minutes complete while a revoked node's network was refused

**Found by** the tester of the operator's tools, a Claude model that had not written the code. It was never released.

**How it showed.** A loss of 95% was bounded at 29%, and `neap_sla_lost_destinations` was 0.

**Cause.** The fix of bug 877 dropped every revoked node from those that are followed.

**Fix.** It is dropped only once a node of its name is back, and its networks in use are served. Until then it is lost like any other, and `neap forget` ends that.

**Test.** `a_revoked_node_that_was_in_use_counts_as_lost_until_it_is_replaced_or_forgotten`, which failed before.

**Cost.** None. Traffic that goes on to a rebuilt node's former address is not counted.

The host refuses that traffic, so the daemon sees the same whether or not it has ended. Calling every such minute lacking is [bug 877](bug-877-rebuilt-node-stays-lost.md) again. Only a counter on each guard could tell them apart, and that was not built. `it_counts_as_lost_for_as_long_as_traffic_goes_to_its_former_address` is expected to fail.
