# Bug 1713: a standby that forwards drew a floating address

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A VRRP standby had forwarding on and a firewall that drops. It was nearer than the master, and every call failed.

**Cause.** The LAN's route counted as a way to the address, so the standby's claim was as good as the master's.

**Fix.** Claims to a single address have three ranks: the address or a route to just that, a route to a wider network, and no route. A node gives way to a better one. Record item 21 tells the first two apart.

**Test.** `a_standby_that_has_never_held_a_floating_address_leaves_it_to_the_holder`.

**Cost.** A gateway that reaches an anycast address only by its LAN's route gives way to nodes that have the address, unless it gets a route to just that. A standby of 0.5.0 still draws the address.
