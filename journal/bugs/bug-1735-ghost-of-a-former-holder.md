# Bug 1735: a former holder's record locked a returning member out

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The member was not reached for `gone_after`.

**Cause.** It came back with an earlier generation than the record that nodes still had.

**Fix.** It gets a new generation, as in bug 1727.

**Test.** `of_two_former_holders_the_first_to_return_gets_the_id_at_once_and_keeps_it`.

**Cost.** None.
