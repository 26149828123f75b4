# `neap guard` was silent with a damaged state

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** It exited with 0, and an exit's client sent in the clear.

**Cause.** Errors went to a log that the command did not have.

**Fix.** It does what it can, and then fails with every error that a daemon would log. What only the lost file knew stays unguarded.

**Test.** `neap_guard_fails_with_a_damaged_state_and_seals_what_the_configuration_names`.
