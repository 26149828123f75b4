# Bug 1032: a dead node vanished from `neap status` at a restart

**Found by** the independent checks of 0c5338a0, as a lead, by a model that had not written the code.

**How it showed.** "1 of 1 reachable", with a node dead.

**Cause.** Only the records of this run were counted.

**Fix.** The nodes in the state count too, unless they are revoked or forgotten.

**Test.** `a_dead_node_is_still_known_after_a_restart_until_it_is_forgotten`, which failed before.

**Cost.** A retired node counts until `neap forget`.
