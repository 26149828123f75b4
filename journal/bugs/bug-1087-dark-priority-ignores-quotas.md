# Bug 1087: new flows of a dark priority overflowed a narrow way round

**Found by** the whole-node tests on other seeds, which a developer of other parts, a Claude model, ran.

**How it showed.** `new_flows_of_a_dark_priority_do_not_all_start_on_a_narrow_way_round` failed on seeds 1, 11, 14 and 18 of 18. Up to five calls rode a tunnel that holds four, while its quota allowed three.

**Cause.** Such flows all started on the best path that was open to them, whatever its quota said. Only the next ranking of the paths turned them away, and that rests on loads that are half a second old.

**Fix.** The forwarding plane gets all the paths that are open to the priority, and takes the first that is within its quota.

**Cost.** None known. The test is unchanged.
