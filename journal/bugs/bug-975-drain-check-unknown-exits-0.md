# `neap drain --check` exited with 0 when it did not know

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** A script went on after a load that could not be tried.

**Cause.** Only a misfit was a failure.

**Fix.** It exits with 3, also if some traffic could not be counted.

**Left.** A bucket that outlasts the rehearsal passes, as it would [any test of bounded length](bug-57-drain-check-misses.md).

**Test.** `a_check_says_that_it_does_not_know_…` failed before. `a_shaper_whose_bucket_outlasts_the_rehearsal_fails_the_check` is expected to fail.

**Cost.** Scripts that check large drains must accept 3.

**That fix failed the check of a trickle,** as a Claude model found in a test of dark paths. A load of a few packets leaves many of the rehearsal's windows short of filler, so they did not count. Under 1 Mbit/s any window that passes now does. `a_check_of_a_trickle_knows_that_it_fits` failed before.
