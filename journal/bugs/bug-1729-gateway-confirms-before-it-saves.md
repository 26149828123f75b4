# Bug 1729: a killed gateway confirmed one id to two servers

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The gateway was killed just after a join, and gave the same id again.

**Cause.** It answered at once, and saved up to half a second later.

**Fix.** The node's saves have numbers and outcomes, and the answer waits for its save.

**Test.** `a_gateway_that_is_killed_as_it_confirms_a_seat_gives_that_to_no_other`, and the test of a full disk after it.

**Cost.** A join waits for a write, and a gateway whose disk fails gives out no ids.
