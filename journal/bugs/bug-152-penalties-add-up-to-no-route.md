# Bug 152: penalties added up to no route at all

**Found** by a second tester of recorded traffic, a Claude model that had not written the code, on real daemons. The review of 0d14617 had it as a lead.

**How it showed.** Behind 16 tunnels with holes, a destination was unreachable for good, though a flow's small packets fitted them all.

**Cause.** A hole or heavy loss adds up to 24 last resorts of 30 s. The metric has room for 143, and a sum that overflowed was infinite.

**Fix.** A sum of finite metrics stays finite. Loop freedom rests on the labels, so it does not need metrics to grow.

**Test.** `holes_never_add_up_to_no_route_for_packets_that_fit_them_all`, which failed before.

**Cost.** Paths that are worse than that all look alike. A node of 0d14617 still takes them for no route.
