# Bug 1720: a client returned to a dark exit that announced again

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** It lost calls each time that the exit's default route came back.

**Cause.** The verdicts were dropped with the announcement.

**Fix.** A failure is kept for as long as the exit's node is known. The first fix failed one run of three: a round of checks could fall between the announcement and the directory's refresh, find the dark exit alone, and so take it for the best.

**Test.** `a_failure_is_remembered_while_its_exit_withdraws`.

**Cost.** None.
