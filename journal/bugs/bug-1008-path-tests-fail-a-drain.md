# Bug 1008: tests of a dark path made its drain fail

**Found by** the independent check of the core, a Claude model, on real daemons. 0.4.0 does the same.

**How it showed.** `neap drain` on the faulty tunnel said that traffic still passed, though no client's did.

**Cause.** The sender went on testing the path, and a tunnel counts test packets as data.

**Fix.** A path is not tested while it has a last resort that the flows avoid.

**Cost.** A path that mends while drained opens a few seconds after the drain's end.

**Test.** `tests_of_a_dark_path_keep_no_drain_waiting` failed before.
