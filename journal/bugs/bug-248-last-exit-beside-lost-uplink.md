# Bug 248: the last working exit drained while the other had lost its uplink

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fixes of bugs 225 and 226.

**How it showed.** `neap drain` said that 0.0 Mbit/s would move, and after the stop nothing arrived.

**Cause.** An exit does not accept another's default route, so it keeps no note of one that is withdrawn.

**Fix.** An exit always asks its clients, and they say whether they know of another that has had the route. A sole exit still drains.

**Test.** `the_last_exit_is_refused_its_drain_while_the_other_has_no_uplink`.

**Cost.** A sole exit's drain takes a census too.
