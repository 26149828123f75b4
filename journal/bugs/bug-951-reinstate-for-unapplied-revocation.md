# `--reinstate` was needed for a revocation that was never applied

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code, as a lead.

**How it showed.** A revocation was written, refused, and taken back. The corrected policy was refused too.

**Cause.** Another node might have held that revocation.

**Fix.** If the census shows every node with the daemon's own policy, only that policy's revocations count.

**Test.** `a_revocation_that_no_node_has_needs_no_lifting`.

**Cost.** None.
