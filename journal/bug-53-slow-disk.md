# 53. On a slow disk a restart lost packets, and a drain reported a failure while in force

Fixed for writes of up to 4 s. Found by the check of the operator's tools and stored files at 0d14617, by a model that had not written the code.

**How it showed.** With an fsync of 1 s, 176 packets expired in a restart. With 4 s, `neap drain` said that it could not reach the daemon, and left the node drained and unwatched.

**Cause.** The last write came after the goodbye, while packets waited. The command gave the disk 5 s.

**Fix.** The daemon writes its state before it asks the neighbours to pause, and waits up to 4 s for that. After the goodbye it writes again only if the last write took under 50 ms. The command waits a minute for the disk, and then says that it does not know.

**Cost.** A stop takes up to 4 s longer on a slow disk, and what changes in its last round trip is then not stored. A disk that turns slow in just that moment still delays the restart.

**Wrong guess.** The first test sent in both directions, and passed on the old program: a node that sends takes 2.5 s to stop, which hid the write.

**Tests.** `a_restart_loses_nothing_on_a_slow_disk`, which failed before. The command's half is shown only by the case's own script.

**What is left.** A new tester, a Claude model, found that a restart still loses packets if the write takes over 4 s in all, as with an fsync of 5 s.
