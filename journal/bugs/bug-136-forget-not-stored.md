# Bug 136: a restart undid a confirmed `neap forget`

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. It matters since guards no longer lapse (bug 24).

**How it showed.** The command exited with 0 on a full disk, or just before a kill on a slow one. After the next start the guards were back, and an exit's former client had no Internet.

**Cause.** The command waited neither for the disk nor for the kernel.

**Fix.** It waits for both, as `drain` and `reload` do, and fails if the state cannot be written. The guards leave the state only after they have left the kernel, since the kernel's thread could otherwise put them back.

**Test.** `forget_returns_once_the_kernel_and_the_disk_have_it_or_says_that_the_disk_failed`, which failed before.

**Cost.** The command takes as long as the disk, up to a minute.
