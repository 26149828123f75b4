# Answers to a LAN that had lost its route before the start leaked

**Found by** the tester of the seal's fixes, a Claude model that had not written them.

**How it showed.** 20 of 20 took the default route. So did answers to an address that the host had given up.

**Cause.** The first fix of [1036](bug-1036-published-connection-dies-after-route-flap.md) took every caller without a remembered route for one from afar. It was never released.

**Fix.** The port counts again, and the host's addresses are remembered too.

**Test.** `a_caller_by_a_lans_port_is_not_answered_by_the_default_route_though_it_never_had_a_route`.
