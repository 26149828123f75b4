# One unreadable file failed a whole day's `neap sla`

**Found by** the independent check `operator` of 0c5338a0, by a model that had not written the code.

**How it showed.** An hour's file of another user gave "Permission denied", with no name.

**Cause.** Any error ended the query. In the same way, an hour that could not be written held up all later ones.

**Fix.** Such a file costs its own minutes, and is named. Its frames wait in memory while others are written.

**Test.** `a_file_that_cannot_be_read_or_written_costs_only_its_own_hour_and_is_named` in `history/src/sla/tests.rs`. It needs the new field, and was not run before the fix.

**Cost.** None.
