# Bug 179: a client never left an exit that kept failing

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. The fix of bug 150 had caused it.

**How it showed.** An exit was dead for 3 s and alive for half a second, again and again. Its client lost 85% beside a sound exit.

**Cause.** Each return gave the exit a fresh 4 s.

**Fix.** Its absences add up, and each is forgotten over ten times its length. Allowing one wait a minute was rejected, as two quick restarts in a row are plain use.

**Test.** `an_exit_that_keeps_failing_is_awaited_for_no_longer_than_one_that_fails_once`, which failed before.

**Cost.** A second long restart within half a minute moves the clients.
