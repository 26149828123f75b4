# Bug 184: an upgrade undrained a node whose `state_dir` was relative

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. It is the cost of bug 165's fix.

**How it showed.** The daemon had always run in one directory, and its configuration lay in another. After the upgrade it looked beside the configuration, and started with no state.

**Cause.** The path means something else now, and the changelog did not say so.

**Fix.** At first the changelog only got the upgrade step. Now the old meaning holds while the old place has this node's history and the new one has none. The history's name has the id, so another node's state is never taken. A new installation never has state in the old place, so bug 165 stays fixed for it.

**Test.** `state_that_an_earlier_release_kept_relative_to_the_working_directory_is_not_left_behind`.

**Cost.** Such an upgraded node still depends on its working directory, as it did, until its path is made absolute.
