# An exit without an uplink stayed announced

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** Its clients had no Internet, beside a second exit that worked.

**Cause.** Default routes were exempt from the check of a way.

**Fix.** An exit needs a live default route, in the main table or in one that a rule may apply to the overlay's traffic. A rule for one source address does not count. An exit that has never had one is still announced, like any other network.

**Test.** `an_exit_is_withdrawn_while_it_has_no_default_route_for_the_overlay`, on real daemons. It fails on 0d14617.

**Cost.** An exit now reads its tables as a gateway does. A short flap of its default route moves its clients.
