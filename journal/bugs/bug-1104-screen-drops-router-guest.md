# Bug 1104: the screen dropped what a router on a macvlan forwarded

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 passed it.

**How it showed.** A router guest had its uplink on a macvlan, and its LAN on a bridge where the host has an address too. On an exit's client that LAN had no Internet.

**Cause.** A guest's frames meet [the screen](bug-640-flush-of-both-defences.md) without a stamp. It took any source in the host's other networks for one that the host had routed.

**Fix.** Only the uplink's own addresses count in any frame. All other sources count only in frames from the uplink's MAC address, as routed networks already did.

**Test.** `a_router_on_a_macvlan_forwards_a_lan_that_the_host_is_on_too`.

**Cost.** Those sources are not screened if the uplink changes its MAC address while no daemon runs, or on a macvlan of the host's that has no default route.
