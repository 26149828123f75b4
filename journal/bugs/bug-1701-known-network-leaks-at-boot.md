# Bug 1701: a known network leaked at boot, by a route inside a range

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** DHCP gave the host a route inside a range and around an overlay network. From `neap guard` until the daemon started, that network's traffic took it.

**Cause.** The range's routes stood for the network's. Only a running daemon sees the route that ends that.

**Fix.** At a boot every known prefix gets its own guard. The seal stops it too, since bug 1702. [The design](../ranges-only-add.md) has more.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`.

**Cost.** `neap guard` adds a route for each known prefix, as it does without ranges.
