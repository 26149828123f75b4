# Bug 967: a hub's wider prefix hid a dead site

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** `lost_destinations` stayed 0 while nothing arrived. This was never released.

**Cause.** Any wider prefix but a default route counted as a stand-in.

**Fix.** A wider prefix counts only if it is the same node's.

**Test.** `another_nodes_wider_prefix_is_no_stand_in_for_a_dead_gateway`, which failed before.

**Cost.** A standby that announces only a wider prefix leaves the dead gateway counted as lost.
