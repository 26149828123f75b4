# Bug 141: a drained node never went back to its nearest gateway

**Found** by a second tester of recorded traffic, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** A drained node's gateway at 3 ms was away for 3 s. The node then kept one at 80 ms without end.

**Cause.** The margin for a change was a fifth of the metric, and a drain puts 30 s into every metric.

**Fix.** The margin leaves out last resorts, as that of the routes does.

**Test.** `a_last_resort_on_the_way_to_all_gateways_hides_no_gain`, which failed before.

**Cost.** None.
