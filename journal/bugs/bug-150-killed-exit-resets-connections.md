# Bug 150: an exit that was killed and back at once cost its clients their connections

**Found** by a second tester of the host and its tunnels, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** With a second exit, a kill and prompt start of the first reset 20 of 20 TCP connections. With no second exit none was reset.

**Cause.** The fix of bug 55 kept an exit only if its record said that it was stopping, which a killed daemon never says. The clients went to the other exit for a moment, whose host reset the unknown connections.

**Fix.** An exit that loses its route keeps its clients for 4 s, for whatever reason it went.

**Test.** `a_client_keeps_an_exit_that_is_killed_and_soon_back_but_not_one_that_stays_dead`, which failed before.

**Cost.** An exit that is gone for good is left after 4 to 5 s, where it took under one. That is within Repair, and a drain avoids it. Gateways of other networks are still left at once.
