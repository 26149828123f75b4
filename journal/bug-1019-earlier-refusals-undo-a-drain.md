# Bug 1019: a drain undid itself for refusals that had begun before it

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**Cause.** The loss included the sender's own refusals, and was compared with a minute's mean.

**Fix.** Only packets that were sent count. A loss that shows in both of the last blocks before the drain is not the drain's.

**Test.** `a_drain_is_not_undone_for_refusals_that_began_before_it_or_are_the_senders_own`, which failed before. The tester's script passed.

**Left.** A far end's refusals that begin within two blocks of the drain are still blamed on it.
