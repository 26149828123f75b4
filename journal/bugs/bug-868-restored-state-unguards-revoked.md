# A restored state beside a newer policy left a revoked network unguarded

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** 5 of 5 packets for that network left by the default route.

**Cause.** Revoked prefixes were guarded when the policy changed, or if the state was empty. That was how `neap forget` was made to last.

**Fix.** They are guarded whenever the policy or the host's filter is looked at, also by `neap guard`. The state now lists what the operator has forgotten, as `unguarded`. The same mistake left a prefix unguarded that `protect` had covered at the time of the revocation.

**Test.** `a_restored_state_beside_a_newer_policy_guards_the_revoked_networks`, `a_revoked_network_is_guarded_once_the_host_accepts_it`.

**Cost.** If only one prefix of a revoked node was forgotten under 0.4.0, its guard returns once.

**The check of this fix,** by a Claude model that had not written it, found that the upgrade guarded forgotten nodes again. A revoked node that a state of 0.4.0 lacks, though the stored policy has it, now counts as forgotten. A host that this bug has already hit can look the same, and then stays as it was. The test is `a_revoked_node_that_was_forgotten_under_the_last_release_stays_so`.
