# Bug 235: the history gave an all-clear once a relay's clock had been stepped

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** A relay's clock was ten minutes slow during an overload, and was then set right. The question that had named the overload now found no trouble, and no gap.

**Cause.** All entries are shifted by the clock's present error, and nothing recorded that it had been another.

**Fix.** The history compares the wall clock with the time since boot whenever it writes or is read, and every 5 s. A step of 2 s or more gets an entry, and the run until then is a gap. So is the time after a step back, until the misplaced entries are past, for a day at most.
Moving the earlier entries was rejected: they may have been right, as when the step itself is the error. A step while no daemon runs is not seen.

**Tests.** `a_step_either_way_is_told_once_and_a_drift_is_not`, and three cases of `a_time_that_the_entries_cannot_vouch_for_is_a_gap`. They use the new entry, so only the tester's script was seen to fail before.

**Cost.** A new kind of entry, which 0d14617 skips in the files and is never sent.
