# Bug 1007: tests that strayed from a dark path opened it

**Found by** the independent check of the core, a Claude model, on real daemons. 0.4.0 does the same.

**How it showed.** While a relay of a dark path was stopped, or a sound tunnel of it cut, the path counted as mended. The flow returned with the relay, and was dark for 4 s.

**Cause.** A test packet whose waypoint is down fell back on the vector, like any other, and arrived.

**Fix.** It is dropped there, as a copy is. A relay of 0.4.0 does not do that, so no test is sent along a path that the map shows broken either.

**Cost.** None is known.

**Test.** `tests_that_cannot_keep_to_a_dark_path_do_not_open_it` failed before.
