# Lifting the last revocation with a new key cut nodes off without `--force`

The fix of [bug 950](bug-950-tunnel-outlasts-refused-revocation.md) caused this.

**Found by** the tester of that fix, a Claude model that had not written it, on real daemons.

**How it showed.** Every node that had not reloaded lost its tunnels, and `--check` had passed.

**Cause.** The check passed over a policy that revokes nothing. The nodes do not.

**Fix.** It looks at every change of the revocations.

**Test.** `lifting_the_last_revocation_with_a_key_that_a_node_does_not_trust_must_be_meant`, which failed before.

**Cost.** None.
