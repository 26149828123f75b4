# Bug 497: a leaf lost packets for longer than a relay

Recorded with [the groups of leaves](../leaves.md), and traced by a Claude model.

**How it showed.** A leaf's tunnel to one gateway was down, and the tunnel between its gateways began to lose 60%. Packets were lost for 1.95 s on average, against 1.23 s for a relay in its place.

**Cause.** The gateway waited 2 s before it opened the group, because a gateway that has just died or started also makes a member seem far away.

**Fix.** It does not wait if its way to that member loses from 45% up, or has a hole. At first it still waited for a round of hellos, and the test failed on 5 of 12 other seeds. It now passes on all of 16.

**Test.** `a_leaf_is_as_soon_rid_of_a_lossy_tunnel_between_its_gateways_as_a_relay_would_be`, which was expected to fail.

**Cost.** A second of such loss opens the group for 150 s.
