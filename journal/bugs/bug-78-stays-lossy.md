# Bug 78: a tunnel that lost 0.9% stayed lossy for minutes

**Found** by the check of the routing core at 0d14617, by a Claude model that had not written the code.

**How it showed.** After a few seconds at 3.5%, tunnels that went back to losing 0.9% took up to 195 s to be sound, and their flows stayed on a path eight times as slow.

**Cause.** Each lost packet cost 150 credits, so credit fell whenever over 0.67% was lost.

**Fix.** It costs 70, and 700 clear the link in place of 500. That is a sequential test of 1% against 2%.

**Test.** `a_link_that_goes_back_to_losing_just_under_one_in_a_hundred_is_sound_within_a_minute` in `link/health/tests.rs` failed before the fix.

**Cost.** A link that loses between 1% and about 1.5% is now cleared from time to time, and found lossy again. No test of a minute can tell it from one that loses 1%.
