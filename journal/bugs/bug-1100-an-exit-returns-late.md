# Bug 1100: an exit that marks by destination returns late

**Found by** a tester of the fixes, a Claude model, on real daemons, in three runs of three. It came with 56591bca.

**How it showed.** After an outage of 4 s the exit returned 28 s late, where 0.4.0 takes 1 s. After one of 50 s it was still away 100 s later.

**Cause.** `Usage::review` forgets the served marks as the exit withdraws, so their return does not count.

**Fix.** They are kept, and the return of one ends the rest. On an exit that has never passed a packet, so does a way for any mark that it has refused. Real daemons returned 1 s after the route.

**Test.** `their_exit_returns_as_soon_as_their_way_does`.

**Cost.** None is known.
