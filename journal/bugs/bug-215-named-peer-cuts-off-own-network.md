# Bug 215: a peer given by name cut the host off from its own cloud network

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 17 caused it.

**How it showed.** A gateway in the host's cloud network announced that network. The host refused all of it for good, with both its tunnels up.

**Cause.** The prefix was in use for the 0.2 s before the name was looked up. So it counted as one that the overlay has had, and kept its guard when it was refused.

**Fix.** A tunnel that works at its configured address shows that the host's own routes lead there. The state keeps that address with the host's own, and while the host has the latter, a refused prefix around the former is treated as attached. It is still remembered, so its guard returns when the host moves, or the lost peer's `endpoint` leads elsewhere.
Waiting for the first lookup would mend only the race, and not a peer that a reload adds. Forgetting the prefix would bring bug 17 back for a laptop.

**Test.** `the_network_in_which_a_tunnel_works_is_left_to_the_hosts_routes_until_the_host_moves`, which failed before.

**Cost.** Such a prefix's traffic follows the host's routes unencrypted, as on 0d14617. It is refused for the second or so until the tunnel first works. One more key in `state.json`.
