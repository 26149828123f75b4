# Bug 1734: a member was refused after its gateway's revocation and the other's restart

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Its token had expired, and nothing showed that it had been a member.

**Cause.** Only the seats of present members were saved.

**Fix.** All seats in a gateway's rows are saved. The script that showed this needs `apply` to exit with 0 beside the stopped member, which was bug 1722. It holds once that step may fail.

**Test.** `a_member_whose_gateway_was_revoked_returns_though_its_token_has_expired_and_the_other_has_restarted`.

**Cost.** Half a kilobyte of state for each id that has been used.
