# 147. A restart forgot which marks a path drops

Fixed. Found by the check of a record of clients' packets, by a Claude model that had not written the code.

**How it showed.** On a path that drops datagrams with ECN, each restart lost the node's marked packets for 1.85 s.

**Cause.** The fix of bug 11 kept the barred classes only in memory. It is bug 51's kind.

**Fix.** They go into the bequest, and each is tested again as soon as it is used.

**Cost.** None that was seen. They are still forgotten after a kill.

**Test.** `a_restart_loses_nothing_on_a_path_that_drops_marked_datagrams`, which lost 465 packets before.
