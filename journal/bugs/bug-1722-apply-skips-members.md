# Bug 1722: `neap apply` exited with 0 while members lacked the policy

**Found by** a Claude model's check of the pools and the policy of 0.5.0, and its check of the clients' record.

**How it showed.** A member that was cut off, or that only a revoked gateway reached, was left out of the count.

**Cause.** Only members with a route were due, on the guess that any other fetches the policy before it runs.

**Fix.** The command reads the rolls of the daemon and of the gateways, and counts every member that has its place.

**Test.** `apply_names_a_silent_member_until_it_is_gone_even_on_a_node_that_has_forgotten_it`, and the next test in that file.

**Cost.** After a member dies, `apply` exits with 1 for `gone_after`.
