# Bug 1840: a pool's only gateway could not be revoked

**Found by** a Claude model that tested 0.5.0 with power cuts and the runbooks.

**How it showed.** `neap fleet` failed.

**Cause.** A pool had to have a gateway.

**Fix.** It may have none after a revocation, with a warning.

**Test.** `the_only_gateway_can_be_revoked`.

**Cost.** None.
