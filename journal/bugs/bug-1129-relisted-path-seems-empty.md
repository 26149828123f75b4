# Bug 1129: a nearly full path seemed empty to new flows

**Found by** the whole-node test `new_flows_of_a_dark_priority_do_not_all_start_on_a_narrow_way_round` with `NEAP_SEED=7`, and traced by a developer, a Claude model.

**How it showed.** A fifth call started on a line that holds four, though an empty way stood beside it. The line lost packets for 1.5 s.

**Cause.** The forwarding plane counted a path's load only while the path was on the list of quotas. A path that one more flow would overflow is taken off that list, so its count faded. When a report put it back, it seemed empty.

**Fix.** Every path that has a quota is counted, on the list or not.

**Cost.** Packets on such paths pay for the count too.

**Test.** That seed passes, with no change to the test. `a_path_that_returns_to_the_list_of_quotas_is_as_full_as_it_was` shows the cause.
