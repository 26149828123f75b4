# Bug 245: an anycast node's drain checked the way to the wrong successor

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 checks no anycast traffic at all.

**How it showed.** The nearest fellow was near only by way of the drained node. The drain succeeded, and after the stop 1.8 of 5 Mbit/s arrived at a third node.

**Cause.** The sender named the successor by its present metrics.

**Fix.** It names the further nodes too. If the drain lengthens the way to the first, the command takes the one that is then nearest on the map.

**Test.** `a_fellow_that_is_near_only_by_way_of_the_drained_node_is_not_its_heir`.

**Cost.** A longer answer. It lists up to 64 further nodes, for each of a sender's ten heaviest prefixes; the rest keep the first.
