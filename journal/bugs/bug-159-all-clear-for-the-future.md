# Bug 159: `neap history` gave an all-clear for a time that had not come

**Found by** a tester of earlier fixes, a Claude model that had not written the code. 0d14617 has it too.

**How it showed.** An operator east of the host typed the date and time of a cut from his own clock, and was told that nothing had recorded any trouble.

**Cause.** Nothing compared the start of the time with the present.

**Fix.** Such an answer is incomplete, and says why. A time that has begun and not ended is answered as far as it has come, as before.

**Test.** `a_time_that_has_not_come_gets_no_all_clear`, which failed before.

**Cost.** None.
