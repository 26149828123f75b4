# Bug 1742: a server that joined another fleet never started

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** It refused the new fleet's policy.

**Cause.** It started with the stored policy of the fleet that it had left.

**Fix.** A member reads no stored policy that is neither from its seat's signer nor vouched for by its keys.

**Test.** The script that showed it. The project has no test of its own for this.

**Cost.** None.
