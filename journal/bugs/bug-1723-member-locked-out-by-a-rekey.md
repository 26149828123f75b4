# Bug 1723: a member was locked out when its gateway was rekeyed or moved

**Found by** a Claude model's check of the pools and the policy of 0.5.0, and its check of the operator's tools.

**How it showed.** A member that missed the change never came back, and `apply` had exited with 0.

**Cause.** A member made no rounds of visits, and called only the gateways of its old policy.

**Fix.** It makes a leaf's rounds, and shows its seat in them. `apply` names a member that lacks the policy. If the fleet has no other node and the operator goes on regardless, the member still needs the policy by hand, as it knows no key that anybody has.

**Test.** `a_member_that_was_off_while_its_gateways_were_rekeyed_finds_the_policy_at_another_node`.

**Cost.** Two calls a second from each member that is left out.
