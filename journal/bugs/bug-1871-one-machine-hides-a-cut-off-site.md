# Bug 1871: one machine at the standby hid a site that a drain had cut off

**Found by** a Claude model's check of the fix of bug 1815, on real daemons.

**How it showed.** As bug 1815, but one machine of the network had a static route to the standby. The drain took the router's only routes, and exited with 0.

**Cause.** Any packet from the network at another gateway passed for the moved traffic.

**Fix.** The answer about what enters also lists up to 256 source addresses. The proof must be a source that sent through this node before the drain, and not through the other gateway. A network of which one end lists no source still counts as a whole.

**Test.** `so_it_is_though_another_machine_of_the_network_has_used_the_other_gateway_all_along`.

**Cost.** A drain is undone if none of the listed machines sends again. A standby of 0.5.0 lists no sources, so the bug stays beside it.
