# Bug 1820: a gateway that was cut off drew its site's traffic for over 10 s

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** BIRD went on offering its routes for 11 to 15 s, beside a sound gateway.

**Cause.** An unreachable prefix keeps its route for 10 s, so that the host's programs get no errors during a repair. BIRD could not tell that from a working one.

**Fix.** In a table of the operator's, a route into the device is shown to other routing daemons only while a node serves its prefix, and for 4 s more if it was shown. Otherwise it has the kernel's protocol, which they do not learn. The outage is then 4.7 s.

**This is not all of it.** After an orderly stop it was still 12 s, as the keeper holds the device for a restart, and BIRD then has to scan. A frozen daemon draws the traffic until the watchdog ends it.

**Test.** `other_routing_daemons_are_shown_only_what_a_node_serves`.

**Cost.** A repair of over 4 s reaches the site's routers.
