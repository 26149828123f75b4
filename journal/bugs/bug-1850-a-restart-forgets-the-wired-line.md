# Bug 1850: a restart during a wired outage puts never traffic on the mobile line

Found by a new tester of the fix of bug 1715, a Claude model, on real daemons.

**How it showed.** A tunnel without `bind` stayed down while its wired line was dead, but came up over the mobile one when the daemon was restarted.

**Cause.** Only the running daemon knew that the tunnel had had another line.

**Fix.** The state keeps that.

**Cost.** Such a tunnel stays down even if its own line has gone for good, until it is bound to the paid one. The log says so.

**Test.** `nor_one_to_another_peer` ends with such a restart.
