# Bug 135: the upgrade brought back a guard that 0d14617 had lifted

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fixes of bugs 15 and 24 had caused it.

**How it showed.** An exit had been retired, and its default route forgotten. After the upgrade its former client lost the Internet, for good.

**Cause.** 0d14617 takes a lifted prefix out of the state's `guards`, but leaves it in the list of its node. The new daemon guards what is in those lists too, since `guards` may be a few seconds behind.

**Fix.** The state now says whether its lists follow the guards. In a file that does not, they are cut down to what is guarded or shared with this node.

**Test.** `a_guard_that_the_last_release_had_lifted_stays_away_after_the_upgrade`, which failed before.

**Cost.** One more key in the file, which 0d14617 ignores.
