# Bug 1010: a sound flow was taken to a very lossy path with its stream

**Found by** the independent check of the core, a Claude model, on real daemons. It came with the fix of bug 850, and was never released.

**How it showed.** A tunnel that all paths shared dropped one flow, which was three quarters of its stream. The other flow had lost nothing. It was moved to a path that lost 30%, and stayed there.

**Cause.** A dark stream moves all its flows. That had been harmless while every way out was sound.

**Fix.** The flows that have not fallen silent are spared a last resort, if what arrives of the stream accounts for their packets. New flows are spared too while only one flow is known to be hit.

**What failed.** We first spared all others whenever any flow was silent. A new tester of the core, a Claude model, showed on real daemons that a heavy flow then stayed on a path that dropped 80% of everything.

**Cost.** After a verdict on one flow, a new one that the path drops needs a verdict of its own.

**Tests.** `a_flow_that_arrives_is_not_taken_to_a_last_resort_with_its_stream` failed before, and `a_flow_that_is_mostly_lost_takes_a_last_resort_beside_one_that_is_silent` with the first fix.
