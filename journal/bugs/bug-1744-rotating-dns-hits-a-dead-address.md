# Bug 1744: with rotating DNS, every call went to a dead address

**Found by** a Claude model's check of users' likely reports of 0.5.0.

**How it showed.** Joins and starts failed for one order of the first answer.

**Cause.** The caller's turn and the name server's rotation moved in step.

**Fix.** Addresses are sorted, and each name has its own turn. That also serves a leaf's rounds.

**Test.** `each_address_has_its_turn_though_the_name_server_rotates_them`.

**Cost.** None.
