# Bug 1822: a gateway offered its own lost network back to its router

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** Under another node's summary the router then preferred that route for good, and the network stayed dark.

**Cause.** A lost prefix inside a reachable one keeps a route into the device, and BIRD learned it.

**Fix.** In a table of the operator's, a route into the device is shown to other routing daemons only while a node serves its prefix, and for 4 s more if it was shown. Otherwise it has the kernel's protocol, which they do not learn.

**Test.** `other_routing_daemons_are_shown_only_what_a_node_serves`.

**Cost.** None.
