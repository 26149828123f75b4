# Bug 1098: a sound flow passed the test of a path that was still dark

**Found by** a new tester of the core's fixes, a Claude model, on real daemons. The fix of [bug 1075](bug-1075-short-flows-finish-no-test.md) caused it.

**How it showed.** Calls of 2 s had left a path that dropped them. A sound flow of their priority then began, with far more packets. A minute later the calls were back, and lost everything for good.

**Cause.** Once the flows that had suffered were over, a test copied whichever packet of the priority came next.

**Fix.** It copies only the youngest flow, and the first packet of each new one. Flows that come and go are thus tested by their own kind.

**Cost, and what is left.** Tests with short calls gather their packets more slowly. Sound flows that are short too, and begin far more often than the dark ones, can still pass the test for them. So may a long one in its first seconds. Telling those apart needs a verdict by address and port, which was not tried.

**Test.** `a_long_flow_that_passes_a_dark_path_does_not_open_it_to_short_ones` failed before. The tester's script passes.
