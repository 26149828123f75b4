# Bug 132: a drain that timed out did not say that it was not on disk

**Found by** a tester of earlier fixes, a Claude model that had not written the code. The fix of bug 44 caused it.

**How it showed.** With a full `state_dir`, `neap drain --connections 1` ended with "drained, but ... still open" alone. After a restart the node was undrained.

**Cause.** The disk's failure was kept for the command's last step, so that it could fail for it. Every earlier way out dropped it.

**Fix.** The command warns as soon as the daemon has answered, and still fails for it at the end.

**Test.** `a_drain_that_times_out_still_says_that_it_is_not_on_disk`, which failed before.

**Cost.** A drain that is otherwise complete names the failure twice.
