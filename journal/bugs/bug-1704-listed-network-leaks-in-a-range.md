# Bug 1704: a listed network inside a range had no guard of its own

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A network that the policy listed, and that no node had announced, left by a route of the host's around it. `neap why` called it refused.

**Cause.** The policy's prefixes inside ranges were dropped as already guarded. Withdrawn ones were dropped for the same reason.

**Fix.** Listed prefixes are always kept. A withdrawn one keeps its guard where the range leaves it to the host. `neap why` asks the same code.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`, `a_network_that_is_withdrawn_keeps_its_guard_where_a_route_of_the_hosts_would_win_over_the_range`.

**Cost.** One entry in memory for each listed prefix.
