# Bug 1747: a policy counted as stored after its sync had failed

**Found by** a Claude model's check of the outside of 0.5.0.

**How it showed.** The second `apply` exited with 0 with no sync.

**Cause.** A file that read right was left alone.

**Fix.** It is written again after a failure, and synced if an earlier run wrote it. The state is treated alike.

**Test.** `a_file_that_looks_right_is_written_again_after_a_failure_and_only_then`.

**Cost.** Two more syncs for each of these files at a start, off the control thread.
