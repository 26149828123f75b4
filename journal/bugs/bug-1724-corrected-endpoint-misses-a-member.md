# Bug 1724: a corrected endpoint never reached a member

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** After a mistyped endpoint, a restarted member called only the wrong address.

**Cause.** A seed was dropped if the policy had a gateway with its key.

**Fix.** The rounds call the seeds, as a leaf's do.

**Test.** `a_corrected_endpoint_reaches_a_member_that_has_only_its_seeds_left`.

**Cost.** None.
