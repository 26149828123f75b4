# Bug 140: a sender stayed for a minute with a gateway whose path dropped all data

**Found** by a second tester of recorded traffic, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** A sender had changed its gateway, and the path to the new one then went dark. It lost everything for 49 s beside a sound gateway.

**Cause.** The hold on the choice of a gateway, exit or anycast node yielded only to a node with no route at all. The routes' own hold also yields to a failed path.

**Fix.** An announcer whose path has failed, while another's has not, is no candidate. Leaving it starts the hold, so a failure that our own load caused brings no return within the minute.
Reading the code showed the same mistake for drains: an undrained node behind a black hole was preferred to a drained one that worked.

A node that is awaited during its restart has a huge metric too, and must not count as failed, or an exit would lose its clients at each restart. That metric now has a name.

**Tests.** `a_gateway_whose_path_has_failed_is_left_at_once_and_not_taken_again_within_the_minute` and `a_drained_gateway_is_better_than_one_whose_path_has_failed`. Both failed before.

**Cost.** None is known.
