# Bug 1019: a drain undid itself for refusals that had begun before it

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**Cause.** The loss included the sender's own refusals, and was compared with a minute's mean.

**Fix.** Only packets that were sent count. A loss that shows in both of the last blocks before the drain is not the drain's.

**Test.** `a_drain_is_not_undone_for_refusals_that_either_end_would_make_by_any_path`, which failed before. The tester's script passed.

**Refusals that began within two blocks of the drain** were still blamed on it. But a report tells what arrived and was refused from what never arrived, and a far end refuses the same by any path. So its refusals now count only if the drain may have changed either end of the traffic. The test has such cases, which failed before. Between two gateways of one network, a coincidence still undoes the drain.

**A fix for that was built.** It asks both gateways again once refusals show. It passed in virtual time, but was finished too late to be checked, and is not in the product. `a_gateways_drain_is_not_undone_for_refusals_that_only_begin_with_it` is expected to fail.
