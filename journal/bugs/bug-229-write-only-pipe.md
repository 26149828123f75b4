# Bug 229: the daemon did not start if its change log was a pipe that it could only write

**Found** by a tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 118 caused it.

**How it showed.** After the upgrade the daemon exited with "Permission denied".

**Cause.** A pipe was opened for reading too, so that it needs no reader.

**Fix.** If that is refused, it is opened for writing alone.

**Test.** `a_change_log_may_be_a_pipe_that_the_daemon_can_only_write`.

**Cost.** Such a pipe must have its reader when the daemon starts, or the daemon exits with an error. 0d14617 waited for one.
