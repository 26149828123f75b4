# Bug 1848: a gateway gave an anycast address up to any holder, and to its twin of 0.5.0

**Found by** a Claude model's check of the fixes after 0.5.0.

**How it showed.** An upgrade reset connections, and a gateway left all calls to a far node that had the address on its loopback.

**Cause.** The first fix of bug 1713 had the record name the weak claims, so one without that item passed for a holder's. And any holder counted.

**Fix.** The record names the strong claims, which are only those of a host that has the address in one of its networks. A drained one still counts, since its standby may drop all that it draws.

**Test.** `a_gateway_goes_on_forwarding_an_anycast_address_that_a_node_elsewhere_has`.

**Cost.** None.
