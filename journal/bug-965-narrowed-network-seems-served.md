# Bug 965: a network that was narrowed seemed served

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** A /24 became a /25, 31% was refused, and `neap sla` gave under 1%.

**Cause.** Only the last address that had traffic stood for the prefix.

**Fix.** The lowest and the highest are kept too.

**Test.** `a_network_that_is_narrowed_is_lacking_if_either_half_was_in_use`, which failed before.

**Cost.** None. A hole that is cut between the addresses that are kept is still missed, and the state file keeps only one.
