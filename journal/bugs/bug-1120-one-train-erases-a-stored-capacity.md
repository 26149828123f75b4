# Bug 1120: one fast train erased a stored capacity

**Found by** the tests of whole nodes with `NEAP_SEED=44`, and traced by a Claude model.

**How it showed.** A daemon stopped just after its load had ended, and stored no capacity for a line that it had filled.

**Cause.** A train of eight cars passed a fifth too fast, on what the shaper's bucket had saved up. That lifts the limit. The running daemon keeps it as a bound until a second train agrees, but the state did not.

**Fix.** The state keeps that bound too. Distrusting every short train was dropped on paper, as a line that has truly grown would be found later.

**Test.** `the_stored_capacity_of_a_line_that_has_grown_keeps_no_lost_traffic_off_it` failed before with that seed, and is unchanged. `a_limit_is_kept_for_the_next_run_until_a_second_train_has_refuted_it` was written after the fix. Ending the load at 160 other moments showed the fault on only one seed of 13. It was not run on real daemons.

**Cost.** A line that grows just before a stop starts from its old capacity, as one does that grows just after.
