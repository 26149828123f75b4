# A bound socket reaches proxy ARP from an address that no daemon has seen

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** The router got 10 of 10 datagrams, with the daemon stopped.

**Cause.** The packet looks like one for a new LAN, which must pass.

**Fix.** None was built. A rule that gives the main table's longer routes a realm would tell the two apart, but a flush of the rules would then lock a new LAN out.

**Test.** `a_bound_socket_reaches_no_router_with_proxy_arp_from_an_address_that_no_daemon_has_seen` is expected to fail.
