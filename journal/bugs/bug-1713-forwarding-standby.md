# Bug 1713: a standby that forwards drew a floating address

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A VRRP standby had forwarding on and a firewall that drops. It was nearer than the master, and every call failed.

**Cause.** The LAN's route counted as a way to the address, so the standby's claim was as good as the master's.

**Fix.** Claims to a single address have three ranks: the address in a network that the host has a route to, any other way, and no route. A node without a route, or with only a wider one, gives way to a better claim. Record item 21 names the first rank. [The first fix](bug-1848-gateway-yields-to-any-holder.md) gave way too often.

**Test.** `a_standby_that_has_never_held_a_floating_address_leaves_it_to_the_holder`.

**Cost.** A gateway that reaches an anycast address only by its LAN's route gives way to a node that has the address in a LAN of its own, unless it gets a route to just that. The fix needs both hosts to be upgraded.
