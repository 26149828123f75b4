# The history said that flows moved to the path that was cut

**Found by** the independent check `record` of 0c5338a0, by a model that had not written the code.

**How it showed.** "flows moved from n2 > n4 to n2 > n4", while they went by n3.

**Cause.** `abandon` named the vector's last surveyed path.

**Fix.** It names that only if it begins with the present next hop and is not a path that was left. Otherwise the history gives the vector's present way.

**Test.** `the_log_never_says_that_protected_flows_moved_to_the_path_that_was_cut` in `node/tests/node/protection.rs`, which failed before.

**Cost.** The change log has `-` for such a path.
