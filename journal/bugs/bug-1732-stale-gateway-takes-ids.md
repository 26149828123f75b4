# Bug 1732: a gateway with an old policy made members give up their ids

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Running members were told that they had no seat.

**Cause.** A seat from a block that the gateway did not know counted as ended.

**Fix.** The gateway says that it is catching up, and admits nobody while a witness has a later policy.

**Test.** `a_gateway_that_has_missed_a_policy_takes_no_members_id`.

**Cost.** If the ids file and the policy are both lost and made anew, members must join again by hand.
