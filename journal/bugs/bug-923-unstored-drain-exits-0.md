# Bug 923: a drain that could not be stored exited with 0

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** With a `state_dir` that could not be made or seen at the start, `neap drain` only warned.

**Cause.** Such a directory passed for none.

**Fix.** A configured directory counts, whatever its disk does. Only a path through something that is no directory, such as one under `/dev/null`, still stands for none, as an existing test demands.

**Tests.** `a_drain_fails_if_the_state_directory_could_not_be_made_at_the_start`, which fails with the program of 0.4.0. The script passed three times, and once as its control.

**Cost.** Such a node needs `--force` to drain.
