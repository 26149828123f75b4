# Bug 1780: a relay with a private line gives out its private address

Found by a Claude model's check of users' reports against 0.5.0, on real daemons.

**How it showed.** Two relays behind NAT never met, as one gave the address at which a neighbour on a private line saw it.

**Cause.** It asked only its first neighbour in another site.

**Fix.** It asks up to four, those at public addresses first, and gives a private answer only if it has no other.

**Cost.** Up to three more errands every 35 s, on a relay that has no endpoint.

**Test.** `a_node_gives_out_a_private_address_only_if_no_neighbour_sees_a_public_one`.
