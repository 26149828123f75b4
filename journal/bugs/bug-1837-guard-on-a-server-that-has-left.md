# Bug 1837: a server that had left lost the Internet at each boot

**Found by** a Claude model that tested 0.5.0 with power cuts and the runbooks.

**How it showed.** `neap guard` restored an exit's guards.

**Cause.** It did not look at the member's note.

**Fix.** It does nothing on a server that has left.

**Test.** `a_server_joins_leaves_and_joins_again_and_one_that_was_paused_too_long_starts_itself_anew`.

**Cost.** After a leave, a boot ends the guards even without `neap lift`.
