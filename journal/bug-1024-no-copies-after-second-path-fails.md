# Bug 1024: no copies for 8 s after the only second path failed

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**Cause.** Copies could follow their originals only once the failed path had been given up.

**Fix.** If the first path is lossy and no pair is found, they ask for room on it at once.

**Test.** `copies_follow_originals_on_a_lossy_path_as_soon_as_their_own_is_gone`, which lost 80 of 2,000 before.

**Cost.** A second path that soon comes back must be claimed again.

**Open.** The tester of the fixes to restarts, a Claude model, found that with 8% loss the copies may not come back for minutes. Its script still fails in about half of the runs. A trace in virtual time showed the claim refused: its measurement gave a tunnel of 10 Gbit/s a capacity of 10 Mbit/s, presumably for the loss. Claiming at the map's costs, in case the loss price passed for a surprise, changed nothing. `copies_then_follow_their_originals_on_a_wide_path_that_loses_much` is expected to fail.
