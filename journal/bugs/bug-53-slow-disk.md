# 53. On a slow disk a restart lost packets, and a drain reported a failure while in force

Fixed. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** With an fsync of 1 s, 176 packets expired in a restart. With 4 s, `neap drain` said that it could not reach the daemon, and left the node drained and unwatched.

**Cause.** The last write came after the goodbye, while packets waited. The command gave the disk 5 s.

**Fix.** The daemon writes its state before it asks the neighbours to pause, and waits up to 4 s for that. After the goodbye it writes again only if the last write took under 50 ms. The command waits a minute for the disk, and then says that it does not know.

**Cost.** A stop takes up to 4 s longer on a slow disk, and what changes in its last round trip is then not stored. A disk that turns slow in just that moment delays the restart by 0.2 s. Each write starts two short processes.

**Wrong guess.** The first test sent in both directions, and passed on the old program: a node that sends takes 2.5 s to stop, which hid the write.

**Tests.** `a_restart_loses_nothing_on_a_slow_disk`, which failed before. The command's half is shown only by the case's own script.

**A disk that needs over 4 s.** A new tester, a Claude model, found that a restart still lost packets with an fsync of 5 s. Skipping the last write did not help, as a process cannot end while one of its threads is in fsync.
So a child process now does each fsync of the state. If the daemon exits first, the file keeps its last contents. `a_restart_loses_nothing_on_a_disk_that_it_cannot_wait_for` failed before, and with the first attempt.

**What is left.** A file system that blocks in `write` or `rename` can still hold up the exit. `a_file_system_that_hangs_in_a_renaming_holds_up_no_stop` is expected to fail.
No fix was built. A child could do the state's whole write, but its late renaming could then replace the next daemon's newer drain, and the history and the change log would hold up the exit all the same. All three would have to move to a process that outlives the daemon.

**A disk that was full.** A failed write was not tried again until the next save, up to a minute later. It is now tried every 2 s. `a_write_that_has_failed_is_tried_again_unasked` failed before.
What a disk cannot write within the stop's 4 s is still not stored, as waiting longer would have the service manager kill the daemon. No command has confirmed it. `a_prefix_that_was_learned_before_a_stop_is_stored_however_slow_the_disk` is expected to fail.
