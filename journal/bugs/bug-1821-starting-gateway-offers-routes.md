# Bug 1821: a starting gateway offered routes before it had heard any neighbour

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** A gateway that had been down for long drew its site's traffic for 5 s, while its uplink was dead.

**Cause.** The last run's routes are awaited, and were shown meanwhile.

**Fix.** They stay shown only if a keeper has held the device since. Otherwise they are hidden until their nodes are heard.

**Test.** `other_routing_daemons_are_shown_only_what_a_node_serves`.

**Cost.** None.
