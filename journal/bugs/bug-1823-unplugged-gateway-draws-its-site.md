# Bug 1823: a drained gateway drew its site back when it was unplugged

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** The site was dark for 13 s.

**Cause.** A gateway that reaches no other takes itself for the last resort, and showed its lingering routes.

**Fix.** In a table of the operator's, a route into the device is shown to other routing daemons only while a node serves its prefix, and for 4 s more if it was shown. Otherwise it has the kernel's protocol, which they do not learn.

**Test.** `other_routing_daemons_are_shown_only_what_a_node_serves` shows the hiding of lost prefixes. No test has the drain as well.

**Cost.** None.
