# Bug 1790: a blink of an unused path lifted the hold

**Found by** a Claude model's check of 0.5.0 from the outside, on real daemons.

**How it showed.** A cut of one second on a path that was a little shorter, and waiting for the hold, moved the route at once. The page of promises says that it does not.

**Cause.** The commit "Delete two rules that made routes wait for better paths" removed the rule and its test, on the mistaken ground that no promise needed it.

**Fix.** Both are back. A route remembers the best metric that its hold has kept it from, and a mended path that offers no more than that invites it only for a large gain.

**Test.** `misread_faults::a_short_outage_of_a_path_that_was_waiting_for_the_hold_does_not_lift_it`.

**Cost.** One metric for each route that is on hold beside a better path.
