# Bug 184: an upgrade undrained a node whose `state_dir` was relative

**Found** by a tester of this round's fixes, a Claude model that had not written them, on real daemons. It is the cost of bug 165's fix.

**How it showed.** The daemon had always run in one directory, and its configuration lay in another. After the upgrade it looked beside the configuration, and started with no state.

**Cause.** The path means something else now, and the changelog did not say so.

**What was done.** The changelog has the upgrade step: make the path absolute. The code is unchanged, so the tester's script still fails. No page of 0d14617 allowed a relative path, and looking in the old place too would bring back bug 165.
