# Bug 232: a client that restarted while its exit was stopping took another for 13 s

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 55.

**How it showed.** Client and exit got SIGTERM a second apart, as in the upgrade of a site. The client's traffic went to a far exit, and came back 13 s later.

**Cause.** The new daemon asked whether its exit was only stopping before it had taken up the last run's choice. So that exit counted as drained.

**Fix.** The choice is taken up first.

**Test.** `a_new_daemon_keeps_its_exit_though_that_is_stopping`, which failed before. The tester's script passes. It costs nothing.
