# Bug 1019: a drain undid itself for refusals that had begun before it

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**Cause.** The loss included the sender's own refusals, and was compared with a minute's mean.

**Fix.** Only packets that were sent count. A loss that shows in both of the last blocks before the drain is not the drain's.

**Test.** `a_drain_is_not_undone_for_refusals_that_either_end_would_make_by_any_path`, which failed before. The tester's script passed.

**Refusals that began within two blocks of the drain** were still blamed on it. But a report tells what arrived and was refused from what never arrived, and a far end refuses the same by any path. So its refusals now count only if the drain may have changed either end of the traffic. The test has such cases, which failed before.

**Between two gateways** a coincidence still undid the drain. When the new gateway refuses packets, both are now asked again about the addresses in use, and what both refuse does not count. `a_gateways_drain_is_not_undone_for_refusals_that_only_begin_with_it` failed before.

**Left.** Where they cannot be asked about everything, or the answers are refused, only the counts remain, and undoing is the safe side. `refusals_that_begin_with_a_drain_do_not_undo_it_even_if_the_other_gateway_cannot_be_asked` is expected to fail.
