# After a brief crash, the wait for a dead peer's policy reset anycast connections

**Found by** the check of the core and the record, by a Claude model that had not written the code.

**How it showed.** A node that was back in 2.5 s stayed dark for over 5 s.

**Cause.** Only an orderly handover said which peers had been dead before.

**Fix.** The state lists the peers that have been silent for 4 s. If the keeper shows that the crash was only seconds ago, those get 0.1 s, as after an outage. The node was already admitting the others without their word.

**Test.** `a_node_that_is_back_soon_after_a_crash_does_not_wait_for_a_peer_that_was_dead_before`. `a_revocation_during_a_brief_crash_holds` guards the other side.

**Cost.** With a policy, the state is written when that list changes, at most every 4 s. A peer that returned in the 4 s before the crash may not be waited for.
