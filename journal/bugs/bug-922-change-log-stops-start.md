# Bug 922: a change log on a failed or empty disk kept the daemon from starting

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** The daemon did not start with EIO from the log's file system, or with the log in a `state_dir` that was yet to be made.

**Cause.** Only three errors counted as the disk's, and the log was opened before the directory was made.

**Fix.** Only errors that show a wrong path stop the start. A log in `state_dir` has that made first, and never stops it.

**Tests.** `a_change_log_keeps_no_daemon_from_starting_on_an_empty_disk_or_a_failed_one`, which fails with the program of 0.4.0. The script passed three times, and once as its control.

**Cost.** None.
