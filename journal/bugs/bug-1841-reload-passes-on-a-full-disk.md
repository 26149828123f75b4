# Bug 1841: `neap reload` exited with 0 when it could not store the state

**Found by** a Claude model's check of the operator's tools of 0.5.0, on real daemons.

**How it showed.** On a full disk, a reload that added a range listed the failure among its changes, and exited with 0. The range was not guarded after a boot.

**Cause.** The failure was a line of text, and was left out if the reload changed nothing.

**Fix.** The command fails, and says that the configuration is in force all the same.

**Test.** `stored::a_reload_says_so_if_the_disk_does_not_answer` now demands the failure as well as the words.

**Cost.** On a node whose `state_dir` cannot be written, every reload exits with 1.
