# A killed spoke's own address went to a hub

**Found by** a tester of the host, a Claude model.

**How it showed.** For the 2 s of a crash, 45 packets left the hub in the clear, or programs got errors.

**Cause.** A lost prefix fell to the one around it, even if it was a node's own address.

**Fix.** An own address falls to no other prefix, and a hub keeps its guard.

**Test.** `a_lost_nodes_own_address_is_not_given_to_a_hub`.

**Cost.** None.
