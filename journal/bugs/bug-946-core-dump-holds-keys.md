# A core dump held the keys

**Found by** reading, by the model that wrote [the cipher's entry](../aes.md).

**How it showed.** An aborted daemon dumped core.

**Cause.** Nothing forbade it.

**Fix.** The daemon is not dumpable, and its service may not swap. The key file's text and each session's keys are zeroed when they are dropped.

**What is left.** Copies that moves leave on a stack, and WireGuard's expired keys inside a tunnel that lives on. Without the service, live keys can be swapped. Locking all memory would need another capability.

**Test.** `a_daemon_that_aborts_leaves_no_core_dump`. `a_dropped_key_leaves_only_zeros` tests only the wrapper, and the limit on swap was not tried.

**Cost.** Only root can attach a debugger.
