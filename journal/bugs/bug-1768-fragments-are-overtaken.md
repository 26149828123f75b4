# Bug 1768: a flow whose large datagrams come in fragments is reordered

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** The neighbour's host fragmented large datagrams on an `interface` tunnel, and 12 to 16% of the flow arrived out of order.

**Cause.** The program passed fragments to the host without noting them, so the flow's small packets overtook them.

**Fix.** The sender now cuts pieces in place of fragments, by the fix of bug 1764. Fragments still come from 0.5.0, or from a router. So after a first fragment of either kind of tunnel, all of that tunnel's packets follow it until the daemon has caught up.

**Cost.** A tunnel that keeps bringing fragments is mostly relayed by the daemon.

**Test.** `nothing_overtakes_a_datagram_that_comes_in_fragments` and `a_narrow_path_beneath_the_interface_before_the_relay_reorders_nothing`.
