# Bug 1818: a gateway of `announce_table` that did not forward had no mark

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** The standby had `ip_forward = 0`. The map did not mark it, a drain of the other gateway passed, and all calls to the LAN were lost.

**Cause.** Only the networks of `announce` were checked for forwarding.

**Fix.** Those of the table are checked too, except the host's own addresses and routes to `lo`. The drain then doubts the standby, and changes nothing.

**Test.** `so_does_one_whose_host_does_not_forward` now has a table too.

**Cost.** None is known.

**Open.** A network of the table to which the main table has no route gets no mark. A drain notices that only by the silence of the site's answers (bug 1815).
