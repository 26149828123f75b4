# A core dump held the keys

**Found by** reading, by the model that wrote [the cipher's entry](aes.md).

**How it showed.** An aborted daemon dumped core.

**Cause.** Nothing forbade it.

**Fix.** Partly fixed. The daemon is not dumpable. Keys are still not wiped, so swap can hold them.

**Test.** `a_daemon_that_aborts_leaves_no_core_dump`.

**Cost.** Only root can attach a debugger.
