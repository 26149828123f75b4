# `neap forget` listed addresses as freed that stayed refused

**Found by** the check of the operator's tools at 0d14617, by a model that had not written the code.

**How it showed.** After a restart, all 160 addresses of a dead node stayed behind their blocks' guards.

**Cause.** A block's routes were adopted as a prefix of their own.

**Fix.** Routes for a block whose members are all in the state file are adopted as a block.

**Test.** `forgetting_a_node_after_a_restart_lifts_the_guards_of_its_blocks`.

**Cost.** None.
