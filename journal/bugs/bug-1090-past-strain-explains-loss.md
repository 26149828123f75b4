# Bug 1090: a queue that was long over kept a flow on a path that dropped most of it

**Found by** a developer, a Claude model, by reading. A tester's script with 80% loss had taken 10.9 s to leave, once, on busy cores. Whether this was the cause is not known.

**Cause.** On a strained path only the loss of nearly everything counts. One trace that showed a queue marked the path as strained for as long as the suspicion lasted, and so for as long as the fault did.

**Fix.** After 4 s without strain the traces start again, and only loss from then on leads to a verdict.

**What failed.** At first the mark merely ran out. The loss of a flood that had ended was then left without an excuse, and `an_overload_makes_no_path_dark_while_it_lasts_or_afterwards` failed.

**Cost.** None known.

**Test.** `a_queue_that_has_ended_explains_no_loss`.
