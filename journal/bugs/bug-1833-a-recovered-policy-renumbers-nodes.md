# Bug 1833: after the recovery of a lost policy, nodes got each other's ids

**Found by** a Claude model's check of the operator's tools of 0.5.0.

**How it showed.** An operator had only the inventory and the signing key, and one node had been retired. A first `neap fleet` numbered the nodes afresh. The policy in force was then copied back, and a second run kept the new numbers without a word.

**Cause.** The files of the first run outranked the policy as evidence of the ids in use, and the policy's ids were filed as former ones.

**Fix.** If the ids file never gave an id that the policy has, the policy's counts as the one in use. The run is then refused, as for any ids file that is out of date. It costs nothing.

**Test.** `a_policy_that_is_copied_back_after_a_fresh_start_renumbers_no_node` in `neap-config` failed before.
