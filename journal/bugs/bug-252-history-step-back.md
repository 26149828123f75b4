# Bug 252: after a step back of the clock, a lasting loss got an all-clear

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 235.

**How it showed.** A relay started 30 s fast and was set right, and a tunnel then began to lose 10%. For later times the history found no trouble and no gap.

**Cause.** Entries are sorted by time, so the start came after the trouble, and seemed to end it.

**Fix.** If the time that both clocks have covered holds a trouble and any other entry, the rest of the run is a gap. The four files do not show in which order they were written, so the entries cannot be put right.

**Test.** Three cases of `a_time_that_the_entries_cannot_vouch_for_is_a_gap`.

**Cost.** Such a node gives no all-clear until its daemon restarts.
