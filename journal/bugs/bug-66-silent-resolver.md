# Bug 66: a silent resolver ended the daemon

**Found by.** The check of users' reports at 0d14617, by a model that had not written the code.

**How it showed.** With 1,100 lost peers given by name and no answer from DNS, `neap status` failed, and the daemon exited with `Too many open files`.

**Cause.** Each lookup had a thread and a socket, without bound. A failure to open a netlink socket was fatal.

**Fix.** Lookups wait in one queue for 64 threads. Opening a socket for the kernel's notices waits while descriptors are short. A name's first 32 addresses are tried, not 8.

**Tests.** `lookups_that_never_end_leave_the_daemon_its_descriptors` and `a_passing_lack_of_descriptors_does_not_end_the_daemon` in `tests/network/paths.rs`. Both failed before.

**Cost.** While the resolver is silent for many names, the name of a peer that is long gone waits its turn. At first all did: a tester, a Claude model, showed that 200 silent names kept a peer that had moved dark for 28 s. Peers that were heard lately now have a queue of their own. Only the tester's script shows that. During a shortage the host's routes are not followed.
