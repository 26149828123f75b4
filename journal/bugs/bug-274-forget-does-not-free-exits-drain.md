# Bug 274: `neap forget` of a retired exit did not let the remaining one be drained

**Found** by the tester of the host's fixes, a Claude model that had not written the code, on real daemons. It came with the fix of bug 248.

**How it showed.** The exit had forgotten its fellow, and its drain was still refused for want of another node.

**Cause.** It took its clients' word that there had been another exit, and any one client that had not forgotten that was enough.

**Fix.** The clients name the lost exits, and only those count that the exit itself still remembers.

**Test.** `an_exit_that_has_forgotten_its_lost_fellow_may_be_drained_though_its_clients_have_not`, which failed before.

**Cost.** Like a gateway, an exit without `state_dir` no longer knows of a lost fellow after a restart.
