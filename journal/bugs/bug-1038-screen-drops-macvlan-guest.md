# The screen dropped a macvlan guest of an announced network

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** The guest could not reach the overlay, with no fault at all.

**Cause.** Its frames get no stamp, and only the networks of the uplink's own addresses were spared.

**Fix.** Announced networks on that link are spared too. Those behind a router there count only in frames with the uplink's MAC address. Sparing them whole came first, and let the host's own forwarding past, as a second tester showed. By reading, an ipvlan guest in such a routed network is still dropped, as it shares that address. This kernel has no ipvlan.

**Test.** `a_guest_on_a_macvlan_reaches_its_router_from_an_announced_network`.
