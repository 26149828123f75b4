# Bug 251: a step of the clock was no gap for earlier runs

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 235.

**How it showed.** A relay with a slow clock was overloaded and restarted, and its clock was then set right. The question that had named the overload got an all-clear.

**Cause.** The gap reached back only to the daemon's start, though earlier runs had the same clock.

**Fix.** Any earlier time is a gap if an entry lies as near to it as the later steps add up to. Without such an entry, either clock gives the same answer.

**Test.** Cases of `a_time_that_the_entries_cannot_vouch_for_is_a_gap`. One that expected the all-clear before a step of ten minutes now expects the gap, and a step of 9 s has its place.

**Cost.** After a large step, most earlier answers are incomplete.
