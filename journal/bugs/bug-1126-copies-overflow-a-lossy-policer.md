# Bug 1126: copies overflow a policer on a lossy tunnel (open)

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons.

**How it showed.** A sole tunnel lost 8%, and its policer had no room for copies. They were granted, and a plain flow lost 27% for minutes. It was reported as new, but in one more run of each, 0.4.0 did the same and this release did not. In virtual time three of ten starts do.

**Cause,** by reading. The trial's lower load still loses 8%, so the loss is not found to be ours. The mean loss of both loads is then excused as the line's own, and no further trial comes.

**No fix was built.** The lead is to excuse only the lower load's loss when it is clearly less. That changes every trial on a line that loses in bursts.

**Test.** `copies_do_not_overflow_a_policer_on_a_lossy_line` is expected to fail.
