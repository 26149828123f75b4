# Bug 933: copies that were crowded off their path did not follow their originals

**Found by** the tester of the core and the record, a Claude model that had not written the code.

**How it showed.** A protected flow on a path that lost 8% had no copies until its hold ended, once a transfer had filled the second path.

**Cause.** The protector kept the first path's costs from when it first saw that path. Once the loss had a price, every claim seemed to find a jump, and counted as refused.

**Fix.** It keeps the latest costs.

**Wrong guess.** The first test began the loss after the copies had started, and passed without the fix.

**Tests.** `copies_that_are_crowded_off_their_path_follow_originals_on_a_lossy_one`. Its scenario lost 8% on each of 14 seeds before.

**Cost.** None.
