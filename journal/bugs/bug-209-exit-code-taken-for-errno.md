# Bug 209: a child that could not run was taken for a failing disk

**Found** as a lead by a Claude model that read the fix of bug 53, which caused it. A tester, another Claude model, then showed it on a daemon that was started through `ld.so`.

**How it showed.** No state was ever written, and `neap drain` failed with "Key has expired (os error 127)". The log said five times a second that the keeper had ended.

**Cause.** Any exit code of `neap sync` was read as an errno, and 127 is the loader's own failure.

**Fix.** The child prints its result. If it prints none, the daemon waits for the disk itself. The pause before a new keeper doubles, up to a minute, while keepers exit by themselves.

**Test.** `only_what_a_child_prints_is_taken_for_the_disks_error`. The keeper's pause has no test.

**Cost.** None. A daemon that is started through `ld.so` has no keeper, as at 0d14617.
