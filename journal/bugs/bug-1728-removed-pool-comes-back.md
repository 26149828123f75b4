# Bug 1728: a pool with a removed one's name let its members back in

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** Evicted members and void tokens worked again, with no option given.

**Cause.** Tokens know a pool only by its name.

**Fix.** The policy names the return as a lifted revocation, so `apply` needs `--reinstate`. A number in the pool's identity was rejected: a pool that is taken out of the inventory by mistake, and put back before any `apply`, would evict all its members.

**Test.** `a_removed_pool_comes_back_only_with_reinstate_unless_its_removal_was_never_applied`.

**Cost.** A pool that is really new needs a new name.
