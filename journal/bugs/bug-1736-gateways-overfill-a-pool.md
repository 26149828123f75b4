# Bug 1736: connected gateways overfilled a pool

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Three gateways admitted 70 members to a pool of 50.

**Cause.** Each decided by a roll that was up to 5 s old.

**Fix.** Gateways admit by turns. See [the design](../pools-confirm-what-is-stored.md).

**Test.** `gateways_that_reach_each_other_keep_to_the_size_and_to_one_name_though_each_server_reaches_only_one`.

**Cost.** A round trip between the gateways for each batch of joins, and up to 250 ms between batches.
