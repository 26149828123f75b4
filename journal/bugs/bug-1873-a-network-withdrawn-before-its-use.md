# Bug 1873: `neap sla` misses the loss to a network that was withdrawn before its first use

**Found by** a Claude model's check of the fixes to `neap sla` after 0.5.0.

**How it showed.** A live node had withdrawn its LAN, and traffic to that began 20 s later. 51% of the site's packets were lost, and the figure proved 0.000%. A node that is long dead, outside any range, gives the same. 0.5.0 has both.

**Cause.** The fix for [bug 1750](bug-1750-loss-to-a-new-far-end.md) lists the prefixes of nodes that have no route, and not the suspended prefixes of one that has. Outside a range the guard refuses the packets, and the daemon sees none.

**Not fixed, and not tried.** Listing suspended prefixes too should mend the first shape. The second needs a count of the guards' refusals.

**Test.** `traffic_that_begins_to_a_network_that_is_already_withdrawn_is_not_called_lossless` is expected to fail.
