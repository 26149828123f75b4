# The move from babeld lost all traffic through a relay that had moved

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** In a line of three, the ends lost everything once the middle node had its rule and an end had not.

**Cause.** The operator's rule also took what the relay's kernel forwarded for babeld. That entered the overlay with another node's source, and the egress dropped it.

**Fix.** While such a rule is there, the daemon puts rules just before it. They have what arrives on a peer's interface try the tables behind it first, without their default routes. The guide's steps are unchanged.

**Test.** `a_relay_that_has_moved_from_another_daemon_still_carries_that_daemons_traffic`, on real daemons. It fails on 0d14617.

**Cost.** One rule for each `interface` peer and table, only with a `table` of one's own. Transit packets can still be lost between the operator's command and the daemon's answer to its notice. A tunnel of babeld's that is no peer's interface is not covered.

Rules that stand there beforehand would close that moment, but `ip rule add` puts a new rule ahead of all others. Adding `accept_sources` to the guide would have switched the check of sources off.

**The fix caused a leak.** A rule cannot tell babeld's routes from the host's others. So a wider route, such as 10.0.0.0/8 to a router, took what arrived on a peer's interface for the overlay. A tester of the fix saw that in the code.
The daemon now reads which routes lie around a prefix of the overlay and lead to no peer. Packets for those jump to rules in which a longer route of any table wins. `what_arrives_on_a_peers_interface_for_the_overlay_does_not_take_a_wider_route` failed before. It costs a read of the host's tables every 5 s, and holds for the 16 widest such routes.

A first version looked in `table` ahead of the operator's rule. `ip rule delete lookup 78` then deleted our rule instead of theirs, as two older tests showed once another fix did the same. Hence the jump.
