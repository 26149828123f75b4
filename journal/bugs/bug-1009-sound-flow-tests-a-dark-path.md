# Bug 1009: a dark path was tested with a flow that passed it

**Found by** the independent check of the core, a Claude model, on real daemons. 0.4.0 does the same.

**How it showed.** Beside a protected flow, a dark one returned to its path after each minute, and was lost for 4.5 s.

**Cause.** The protected flow has a label of its own, so the dark flow was its whole stream, and the verdict was for all flows. The heaviest of them was then the model for tests.

**Fix.** A fault remembers a flow that rode the dark stream, and tests copy that one while it runs.

**Cost.** None is known.

**Test.** `a_dark_path_is_not_tested_with_a_flow_that_passes_it` failed before.
