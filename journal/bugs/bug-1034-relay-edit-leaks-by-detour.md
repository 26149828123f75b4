# An edit of a relay's tenants let refused flows round it for a moment

**Found by** the tester of [bug 954's fix](bug-954-dark-relay-with-tenants.md), a Claude model that had not written it, on real daemons.

**How it showed.** While allowed flows were on a detour, each reload of the relay let some 80 refused packets follow them.

**Cause.** Until the new tenants had been fetched, the ingress knew none.

**Fix.** Meanwhile, what the former tenants refuse keeps to the vector. It is not dropped, since the edit may have allowed it. Keeping all packets there would put allowed flows back on a dark path.

**Test.** `allowed_flows_leave_a_dark_path_whose_relay_has_tenants_and_refused_ones_do_not` now has such reloads, and failed before.

**What is left.** A flow that the edit forbids keeps its detour until the ingress has the new tenants.
