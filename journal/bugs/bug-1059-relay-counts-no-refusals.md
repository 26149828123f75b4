# Bug 1059: a relay's counters missed what its tenants refused

**Found by** a Claude model that reviewed the tests which had been changed since 0.4.0. The fix of [bug 954](bug-954-dark-relay-with-tenants.md) caused it.

**How it showed.** `neap_tenant_refused_packets_total` stood still at the only node that had the tenants, and a test had been loosened for that.

**Cause.** The ingress dropped those packets itself, and has no counter for a tenant that it lacks.

**Fix.** It sends them along the vector, with no copy or detour. They have a stamp but no label, so `neap sla` learns their fate and the watch on paths does not see them. The blocks' special count for such drops is gone.

**Test.** `any_one_node_on_the_path_keeps_tenants_apart_and_names_those_that_do_not`, as strict as in 0.4.0 again. It failed before.

**Cost.** Refused traffic loads the tunnels up to the relay, and passes as soon as its route leaves that. Both are as in 0.4.0.
