# Bug 165: a relative `state_dir` followed the working directory

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** A daemon that was started from another directory made a new, empty state, and was no longer drained. `~/neap` made a directory called `~`.

**Cause.** The path was used as it stood.

**Fix.** It starts at the configuration's directory, as the key's path does. One that begins with `~` is refused.
The same tester noted that `table` could name one of the daemon's own tables. That is refused too.

**Tests.** `a_relative_state_dir_starts_at_the_configurations_directory` and `the_tables_that_the_daemon_fills_itself_are_refused`. Both failed before.

**Cost.** An upgrade step for those who have such a path.
