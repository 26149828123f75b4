# Bug 1738: a member named like a tunnel got none

**Found by** a Claude model's check of the outside of 0.5.0.

**How it showed.** It was seated, and its gateway made no peer for it.

**Cause.** Peers are keyed by name.

**Fix.** The member's tunnel gets its id after its name.

**Test.** `a_member_that_is_named_like_a_tunnel_of_its_gateways_gets_its_own`.

**Cost.** None.
