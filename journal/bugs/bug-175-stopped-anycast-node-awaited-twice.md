# 175. An anycast node that stopped for good was awaited twice

Fixed. A regression from the fix of bug 59. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** Running connections reached the next node after 9 to 10 s. After a crash they did after 5.5 s.

**Cause.** For the 4 s in which a node that has stopped is awaited, its metric is `RESTARTING`, which is finite. So it counted as serving, and its 5 s of grace began only afterwards.

**Fix.** A node with that metric is absent, so both waits begin when the route is lost. The connections now move after 5.0 to 5.5 s.

**The same mistake elsewhere.** None was found. Two hops away, on tunnels of 150 ms, an exit was left 3.4 s after an orderly stop and 5.0 s after a kill. A gateway was left within 0.5 s, or 3.6 s if the standby has a wider prefix.

**Cost.** None that was seen.

**Test.** `a_node_that_stops_in_order_keeps_its_connections_no_longer_than_one_that_is_lost`, which failed before.
