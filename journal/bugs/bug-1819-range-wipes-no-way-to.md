# Bug 1819: a range cleared the mark of a network without a route

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** The first lost packet cleared `no way to`, and `NeapUndelivered` never fired.

**Cause.** The range led the gateway's own network into its device, and the daemon's error passed for an answer from that network.

**Fix.** That of [bug 1705](bug-1705-gateway-locked-out.md): a range leaves such a network out.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else` draws such hosts, and checks the route, though not the mark.

**Cost.** None.
