# Bug 805: a daemon that was behind exited with data unread

**Found by** a model that tested the known issues; see [that entry](../tests-of-known-issues.md).

**How it showed.** A node that read 0.3 s late lost 97 packets in an orderly restart.

**Cause.** The stop waited 100 ms for its reading, as for its queues.

**Fix.** It waits until it has read all that came before the pause, for up to 0.9 s from its request. The neighbours keep their pause for a second, and older data is dropped anyway.

**Tests.** `so_does_one_that_is_far_behind` was expected to fail, and passes at 0.3 and 0.7 s.

**Cost.** Packets wait that much longer in such a restart.
