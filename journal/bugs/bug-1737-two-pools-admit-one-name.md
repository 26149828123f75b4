# Bug 1737: two pools admitted one name

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** A restarted gateway did not know a stopped member of another pool.

**Cause.** It knew other pools' members only from their records.

**Fix.** It asks the other pools' gateways about each name.

**Test.** `a_name_stays_taken_for_the_gateway_of_another_pool_that_has_restarted`.

**Cost.** A join waits for the farthest gateway, for at most 1.5 s.
