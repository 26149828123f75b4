# `neap apply` said that a node which had just stopped was running

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 does the same.

**How it showed.** After a revocation it was named as cut off for holding other revocations.

**Cause.** Its neighbours went by what it had said up to 5 s earlier, before the policy changed.

**Fix.** Only what it has said since the change counts.

**Test.** `a_node_that_has_just_stopped_is_not_said_to_refuse_a_revocation`, which failed before.

**Cost.** None.
