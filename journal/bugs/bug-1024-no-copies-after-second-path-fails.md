# Bug 1024: no copies for 8 s after the only second path failed

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**Cause.** Copies could follow their originals only once the failed path had been given up.

**Fix.** If the first path is lossy and no pair is found, they ask for room on it at once.

**Test.** `copies_follow_originals_on_a_lossy_path_as_soon_as_their_own_is_gone`, which lost 80 of 2,000 before.

**Cost.** A second path that soon comes back must be claimed again.

## No room on a path that loses 8%

The tester of the fixes to restarts, a Claude model, found that with 8% loss the copies might not come back for minutes.

**Wrong guesses.** That the loss spoiled the measurement, and that its price passed for a surprise.

**Cause.** A tunnel that loses from 5% grants only a sixteenth of its line's known rate. But its trains stopped as soon as the whole of that rate would have held the claim.

**Fix.** Such a tunnel is measured on, step by step, until it has shown sixteen times the rate or its line's own.

**Test.** `copies_then_follow_their_originals_on_a_wide_path_that_loses_much` failed before.

**Cost.** A few more trains on a lossy tunnel that is asked for room.

**That was not enough.** The tester's script still failed in three of three runs, with a flow of 1.8 Mbit/s on a line of 100. At half that rate it passed, once. The flow and its copies still had to fit in a twentieth of the rate that trains have shown. That is the likely cause there, but was not traced.
`so_do_they_where_they_need_a_tenth_of_it` failed until the following fix.

## The sixteenth itself

On real daemons, a flow of 2.4 Mbit/s on a line of 30 that lost 8% got no copies for the 30 s that were watched.

**Fix.** Copies whose originals take the tunnel are exempt from the sixteenth, and their ingress asks the owner in spite of its report. Copies then came within a second on lines of 100, 30 and 15 Mbit/s, in one run each.

**Cost.** If the loss is an overload by other people that has not been measured, the copies add to it.
