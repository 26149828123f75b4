# A restored state beside a newer policy left a revoked network unguarded

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** 5 of 5 packets for that network left by the default route.

**Cause.** Revoked prefixes were guarded when the policy changed, or if the state was empty. That was how `neap forget` was made to last.

**Fix.** They are guarded whenever the policy or the host's filter is looked at, also by `neap guard`. The state now lists what the operator has forgotten, as `unguarded`. The same mistake left a prefix unguarded that `protect` had covered at the time of the revocation.

**Test.** `a_restored_state_beside_a_newer_policy_guards_the_revoked_networks`, `a_revoked_network_is_guarded_once_the_host_accepts_it`.

**Cost.** A state of 0.4.0 does not say what was forgotten, so those guards return once.
