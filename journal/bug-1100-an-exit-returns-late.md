# Bug 1100: an exit that marks by destination returns late (open)

**Found by** a tester of the fixes, a Claude model, on real daemons, in three runs of three. It came with 56591bca.

**How it showed.** After an outage of 4 s the exit returned 28 s late, where 0.4.0 takes 1 s. After one of 50 s it was still away 100 s later.

**Cause.** `Usage::review` forgets the served marks as the exit withdraws, so their return does not count. No fix is built.

**Test.** `their_exit_returns_as_soon_as_their_way_does` is expected to fail.
