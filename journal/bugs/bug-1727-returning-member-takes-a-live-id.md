# Bug 1727: a returning member took a running member's id

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Two former holders of an id returned, and the second displaced the first.

**Cause.** The first was readmitted with its old generation.

**Fix.** A seat whose id has been given out again has ended. Its server gets a new one, with the same id if that is free. See [the design](../pools-confirm-what-is-stored.md).

**Test.** `of_two_former_holders_the_first_to_return_gets_the_id_at_once_and_keeps_it`.

**Cost.** It gets another id if the gateway of its block is away.
