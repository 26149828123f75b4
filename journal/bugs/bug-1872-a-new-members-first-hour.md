# Bug 1872: each new member's figures lacked for an hour

**Found by** a Claude model's check of the fixes to `neap sla` after 0.5.0.

**How it showed.** With nothing lost, every minute lacked as `refused`. 0.5.0 did not have this.

**Cause.** A member's first start finds the fleet's range among the host's routes. Without a state, that passed for the guard of a network that only a lost state knew of. Which commit put it there so early was not traced.

**Fix.** A member's ranges do not count as such guards.

**Test.** None in the project: the hosts of the tests in virtual time have no range before their first start.

**Cost.** None.
