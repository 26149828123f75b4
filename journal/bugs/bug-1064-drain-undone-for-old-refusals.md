# Bug 1064: a gateway's drain undid itself for packets that were refused all along

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**How it showed.** Both gateways refused the same 5%. Only `--force` drained either.

**Cause.** The loss to the heir was compared with the earlier loss to the heir, which had had no traffic.

**Fix.** The packets that the class was losing between any of the traffic's former ends, and no longer loses there, are not the drain's.

A first fix took the worst share of those ends in the last minute. Its tester, a Claude model, showed that a burst of refusals then excused a real loss, and that a refused trickle which stayed behind still read as 100%. `refusals_that_have_ended_…` and `nor_for_a_refused_trickle_…` have those cases.

**Test.** `a_gateways_drain_is_not_undone_for_what_both_gateways_refuse`, which failed before.

**Cost.** A sender lists 80 lossy classes, where it listed 200.

A second tester, also a Claude model, showed that loss which the drain mends then excused loss which it causes. Counts cannot tell flows apart, so loss is now set off only if the check has shown that the other gateway refuses nothing new. Beside one of 0.4.0 this bug therefore remains, and `nor_do_old_ones` is expected to fail. The test is `nor_do_those_that_the_drain_mends_…`.
