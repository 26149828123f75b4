# Bug 1838: a refused policy spread from a new disk

**Found by** a Claude model that tested 0.5.0 with power cuts and the runbooks.

**How it showed.** The runbook had the operator copy `fleet.policy`, which lifted a revocation.

**Cause.** Only `neap apply` checks a policy, and a node adopts any newer one in its `state_dir`.

**Fix.** The runbook now copies the policy in force. The daemon is unchanged, as nothing in a file shows whether it has been applied.

**Test.** None.

**Cost.** Copying the wrong file still spreads it.
