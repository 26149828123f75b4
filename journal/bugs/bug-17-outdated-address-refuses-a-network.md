# A peer's outdated address got a network refused and unguarded

**Found by** the check of operators' reports at 0d14617, by a model that had not written the code.

**How it showed.** A laptop that went home from the office sent the office's traffic in the clear for good, with its tunnel up.

**Cause.** Every address that a peer had had counted against prefixes, and a refused prefix lost its guard.

**Fix.** Only an address that is configured, in use, or the present answer for a lost peer's name displaces a prefix that the overlay has had, and not if it was on a network that the host has left. A prefix that is refused for where the host or a peer is stays remembered. With a peer in it, its guard moves to the exit's table, which the tunnels pass.

Dropping old addresses altogether was rejected: a gateway whose tunnel ends inside its own network could then never be called again. The first version also distrusted fresh answers for a name, and a tester of the fix, a Claude model, showed a peer that could never be reached.

A wider route of the host's, other than a default route, at first still won over a guard in the exit's table, as the main table is tried first. Each such prefix now has rules of its own ahead of that. They let only longer routes, the tunnels and the host's outside addresses pass. Guarding all of the prefix but the peer's address was set aside, as a peer that moved inside it would be lost.

**Test.** `a_peers_last_address_does_not_cost_the_overlay_a_network`, `a_prefix_that_is_refused_for_a_peers_address_stays_guarded_but_against_the_tunnel`, `a_guard_returns_when_the_host_leaves_the_network_though_its_gateway_is_away` and `a_peer_whose_name_leads_into_a_prefix_of_the_overlay_can_be_called`. `a_prefix_that_is_refused_for_a_peers_address_stays_guarded_beside_a_wider_route` failed before the second fix.

**Cost.** A host with such a guard has the rules of an exit's client, and for each such prefix three more and one for each outside address. Past 32 such prefixes, a wider route wins over the rest.
