# Bug 1725: a starting member answered a revoked gateway

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The revoked gateway answered first, and got a tunnel until the policy came.

**Cause.** A member waited only 0.1 s for silent peers, and no node waited for a policy that came by a visit.

**Fix.** A member waits as any node does, and that wait covers a fetch by a visit.

**Test.** `a_member_that_starts_admits_no_revoked_gateway_though_the_other_is_slower`.

**Cost.** Beside a dead gateway, a member's first tunnel comes 3 s later.
