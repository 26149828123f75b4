# 52. SIGHUP ended the keeper, unnoticed

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** After `kill -HUP $(pidof neap)`, the next restart lost 53 packets and gave programs 50 errors.

**Cause.** The keeper unblocked every signal, and the daemon started it once and never waited for it.

**Fix.** The keeper leaves SIGHUP blocked. A thread of the daemon waits for it, logs its end, and starts another after 0.2 s, unless the daemon is stopping. That thread also tries again if the first could not start.

**Test.** `the_keeper_outlasts_sighup_and_is_replaced_if_it_is_killed`. It failed before.
