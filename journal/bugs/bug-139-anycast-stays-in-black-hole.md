# Bug 139: a running anycast connection never left a node whose path dropped all data

**Found** by a second tester of recorded traffic, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The only tunnel to the nearer node dropped all data while hellos passed. New connections went to the next node, but a running UDP flow lost everything for the 79 s that it was watched.

**Cause.** A node kept its connections for as long as its metric was finite, and a failed path has a finite metric.

**Fix.** A node whose path has failed, while another announcer's has not, counts as absent. It loses its connections after the same 5 s as a dead one.

**Test.** `connections_leave_a_node_whose_path_drops_all_data_unless_that_is_brief_or_no_other_is_better`, which failed before.

**Cost.** The first version also moved connections for a hole, which caused [bug 181](bug-181-five-drains-move-anycast.md). Only heavy loss does now.
