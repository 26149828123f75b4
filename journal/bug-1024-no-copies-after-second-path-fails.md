# Bug 1024: no copies for 8 s after the only second path failed

**Found by** the tester of the core, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**Cause.** Copies could follow their originals only once the failed path had been given up.

**Fix.** If the first path is lossy and no pair is found, they ask for room on it at once.

**Test.** `copies_follow_originals_on_a_lossy_path_as_soon_as_their_own_is_gone`, which lost 80 of 2,000 before.

**Cost.** A second path that soon comes back must be claimed again.
