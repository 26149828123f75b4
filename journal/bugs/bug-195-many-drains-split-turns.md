# Bug 195: many drains at once split into several queues

**Found by** a tester of earlier fixes, a Claude model that had not written them.

**How it showed.** Of 33 drains that began together, 13 pairs had their turn at the same time.

**Cause.** The waiters used up the first node's allowance for errands. One whose errand was dropped went to the next node, which knew nothing of the turn.

**Fix.** A drain gets its turn from each of the first three nodes that answers, in order, and renews it with all. A waiter that has had an answer takes silence for no. The pauses have jitter.

**Test.** `a_drain_that_the_first_umpire_does_not_answer_hears_of_the_turn_from_the_next` failed before.

**Cost.** Three errands a second in place of one. Each of the three that runs 0d14617 delays a drain by about 1.4 s. A drain whose first errands all three drop still goes ahead, which takes some hundreds in one instant.
