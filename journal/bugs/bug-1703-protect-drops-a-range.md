# Bug 1703: one node's `protect` dropped a range for the whole fleet

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** One protected address removed the derived range around it, and that node leaked the rest of the network.

**Cause.** A derived range had to pass every node's whole filter.

**Fix.** Only `accept` counts, as each node cuts its own `protect` out of a range. A network that is left out gets a warning with the cause. The pieces around a protected address no longer hide a longer route of the host's.

**Test.** `the_ranges_are_worked_out_without_default_routes_endpoints_or_what_a_node_does_not_accept`, `a_network_that_cannot_be_a_range_gets_a_warning_with_the_cause`.

**Cost.** None.
