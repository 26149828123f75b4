# Bug 1010: a sound flow was taken to a very lossy path with its stream

**Found by** the independent check of the core, a Claude model, on real daemons. It came with the fix of bug 850, and was never released.

**How it showed.** A tunnel that all paths shared dropped one flow, which was three quarters of its stream. The other flow had lost nothing. It was moved to a path that lost 30%, and stayed there.

**Cause.** A dark stream moves all its flows. That had been harmless while every way out was sound.

**Fix.** If some flows are silent while others of their stream arrive, only the silent ones take a last resort.

**Cost.** New flows then still start on the faulty path, and one that it drops needs a verdict of its own.

**Test.** `a_flow_that_arrives_is_not_taken_to_a_last_resort_with_its_stream` failed before.
