# An exit that was restored with an old policy unsealed its clients for a moment

**Found by** the check of the operator's tools, by a Claude model that had not written the code.

**How it showed.** 21 to 45 packets left in the clear.

**Cause.** The exit's record from the old policy counted as a withdrawal.

**Fix.** That of [bug 867](bug-867-moved-exit-unseals-clients.md).

**Test.** `a_client_stays_sealed_when_its_exit_returns_without_the_policy` has the same withdrawal.
