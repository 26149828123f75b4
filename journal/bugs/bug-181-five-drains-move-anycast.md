# Bug 181: five drained relays moved running anycast connections

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. The fix of bug 139 had caused it.

**How it showed.** A flow's node lay behind five drained relays. Nothing was lost, but the flow went to another node.

**Cause.** Five drains add as much to a metric as a hole does, and a hole counted as a failure.

**Fix.** A running connection moves only for the penalty of heavy loss, which takes over twelve drains. A hole is mended by cutting packets, so it seldom lasts.

**Test.** `connections_stay_with_a_node_behind_many_drained_relays`, which failed before.

**Cost.** A connection stays behind a hole, or behind a loss of 50 to 55%, as it did at 0d14617.
