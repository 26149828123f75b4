# Bug 267: a spell of delay of 4 or 5 s often got an all-clear

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It came with the fix of bug 97.

**How it showed.** A path was 100 ms longer for 4 s. For 5 to 8 of 20 such spells the history had neither an entry nor a gap.

**Cause.** A rise is held back as a queue until the distance takes it up, and is then left to the watch on the distance. The first let go after one reading, and the second needs two.

**Fix.** The second is told of the rise, and gives it and its end even if it is over after one reading.

**Test.** `a_rise_that_was_seen_as_a_queue_is_told_once_however_briefly_the_distance_has_it`. It calls the new function, so only the tester's script was seen to fail before.

**Cost.** Such an entry names no direction.

**Later.** [Readings](../history-readings.md) show such a spell, so this fix was removed.
