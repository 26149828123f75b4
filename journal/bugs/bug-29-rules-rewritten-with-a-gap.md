# Rules were rewritten with a gap

**Found by** the check of situations from public reports at 0d14617, by a model that had not written the code.

**How it showed.** Whenever an address came or went, some of a client's LAN traffic left by the exit, and a gateway's senders got errors.

**Cause.** The old rules were deleted from the first to the last, so for a moment the last stood first.

**Fix.** They are deleted from the last to the first. That alone is not enough, as the kernel deletes the first rule that has all that the request names: deleting the general rule for the main table took the one for `iif neap0`. The general rule now stands first, and replaces the other.

**Test.** `the_main_table_stays_first_while_the_rules_are_rewritten`, on real daemons. It fails on 0d14617. It replays the kernel's notices, so it sees every state.

**Cost.** None. The first rewrite after an upgrade from 0d14617 still has the gap on a gateway that uses an exit, as the old rules have the old order.
