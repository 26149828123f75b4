# Bug 1128: the history blames today's trouble for a time that has not come

**Found by** `a_time_that_has_not_come_gets_no_all_clear`, which failed once in CI on a loaded machine.

**How it showed.** `neap history --at` a time two hours ahead, as a wrong zone gives, named a drain as the trouble.

**Cause.** A node answers with each state that has no recorded end, whatever time is asked for. The test's drain had just been undone, presumably too lately for the record. Waiting longer in the test would have hidden that any standing trouble is blamed.

**Fix.** For such a time the answer lists nothing along the way, and says that the time has not come.

**Test.** `a_trouble_that_stands_now_is_not_blamed_for_a_time_that_has_not_come` failed before the fix.

**Cost.** None.
