# Bug 1098: a sound flow passed the test of a path that was still dark

**Found by** a new tester of the core's fixes, a Claude model, on real daemons. The fix of [bug 1075](bug-1075-short-flows-finish-no-test.md) caused it.

**How it showed.** Calls of 2 s had left a path that dropped them. A sound flow of their priority then began, with far more packets. A minute later the calls were back, and lost everything for good.

**Cause.** Once the flows that had suffered were over, a test copied whichever packet of the priority came next.

**Fix.** It copies only the youngest flow, and the first packet of each new one. Flows that come and go are thus tested by their own kind.

**Cost, and what that left.** Tests with short calls gather their packets more slowly. Sound flows that are short too, and begin far more often than the dark ones, could still pass the test for them.

**Test.** `a_long_flow_that_passes_a_dark_path_does_not_open_it_to_short_ones` failed before. The tester's script passes.

## Sound flows that are short too

A developer, a Claude model, staged the rest again. Queries of another service opened the path to the dark calls. Those were then too small a part of their stream for a second verdict, and each was too short for one of its own. 0.4.0 misses such a minority too.

**Fix.** Each flow has four *services*: its two sockets, and its two ports. Polls add up the silent flows of each, a verdict names the silent ones, and their new flows start on the way round or at the standby gateway. Only their flows test the path, until they have been idle for a minute. A port counts only once two of its sockets were silent.

**Dropped on paper.** Guessing the server by its lower port fails behind a NAT. A verdict on a whole address would move all of a client's flows, and let its sound ones test the path.

**What failed.** A test outlived its idle service and sent nothing, so the path stayed closed to all others (`a_service_that_has_paused_keeps_no_path_closed_and_leaves_it_again`).
The evidence against a service also renewed its verdict for a minute after its flows had gone to another gateway, so they returned late. `flows_leave_a_gateway_that_drops_their_priority_however_much_else_arrives` showed that on seeds 39, 43 and 79. A verdict now needs a loss in the last 2.8 s.

**Cost.** A poll names up to 32 ended flows again, in case they were only late. After a verdict on one flow, new flows of its socket go round too, unless another was seen to arrive. If a dark service ends, the path opens up to a minute later. One that pauses for over a minute needs a new verdict. Flows with no socket or port in common are still judged one by one.

**Tests.** `short_flows_that_pass_a_dark_path_do_not_open_it_to_those_of_another_service` lost 44% before, and `the_short_flows_of_one_service_leave_a_path_on_which_most_others_arrive` failed too. `queries_that_are_lost_by_chance_make_no_service_dark` guards against false verdicts.

On four real daemons, with a filter on one port, the calls were lost for good from 63 s on before the fix, and now lose nothing after the first 5 s. Five queries a second among a hundred leave in 5 s, and one a second in 11 to 17 s. They returned within 30 s of the mend, except that the sparsest once had not after 40 s. The simulator's flows have no ports, and 400 of its seeds gave the same figures as before.

**What is left.** A poll meets a single query only in the 0.3 s after it was sent, so sparser ones take minutes, or are never found (`a_service_with_a_query_in_three_seconds_leaves_a_dark_path_in_time`, expected to fail).
