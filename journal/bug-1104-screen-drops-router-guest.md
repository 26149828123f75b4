# Bug 1104: the screen dropped what a router on a macvlan forwarded (open)

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 passed it.

**How it showed.** A router guest had its uplink on a macvlan, and its LAN on a bridge where the host has an address too. On an exit's client that LAN had no Internet.

**Cause.** A guest's frames meet [the screen](bug-640-flush-of-both-defences.md) without a stamp. It took any source in the host's other networks for one that the host had routed.

**A fix was built, too late to go in.** In `Screen::plan`, every source outside the uplink's own networks joins `routed_sources`, which count only in frames from its MAC address. The tester's script then passed. Those sources would go unscreened if that address changed while no daemon runs.

**Test.** `a_router_on_a_macvlan_forwards_a_lan_that_the_host_is_on_too` is expected to fail.
