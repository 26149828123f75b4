# Bug 1730: `neap leave` exited with 0 though the server would rejoin

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** After a full disk or a kill, the next start joined again.

**Cause.** The note was written last, and a failure was only logged.

**Fix.** The note comes first, and the daemon's answer last. A failed note fails the command. Refusing to leave was tried first, but a server with a bad disk is one that must be able to go.

**Test.** `a_join_can_be_repeated_whatever_the_last_has_left_and_a_leave_that_is_not_stored_fails`.

**Cost.** 0.3 s more for each leave.
