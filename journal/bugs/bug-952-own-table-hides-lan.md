# With a `table` of one's own, a network around the host's LAN hides that LAN

**Found by** a Claude model, while it tried its fix of [bug 631](bug-631-network-around-tunnels-ends.md).

**How it showed.** Another node announced a /16 around the uplink's /24, and the operator's rule looked in `table` for all destinations. The tunnel lived for some seconds. Then the host no longer answered its router's ARP requests, presumably because of its strict reverse-path filter.

**Cause.** A wider prefix is taken to be harmless, as the longer match wins. That holds only within one table.

**Fix.** One was tried and undone. Such a LAN got a `throw` route in that table, as under an exit's route, and the run then lost none of 500 pings. But a check by another Claude model showed that the hole leaks while no daemon runs, which is worse than this bug.

**Test.** `a_network_around_the_uplink_leaves_it_to_the_host`, expected to fail.

**Fixed since.** The hole is back, but only where a rule looks in `table` by destination alone, so that the seal covers it. A pair of rules refuses the LAN's addresses once its route is gone, also without nftables. A rule that selects by source still leads the LAN into the overlay, as in 0.4.0: `a_wider_network_hides_no_lan_from_a_source_that_looks_in_the_operators_table` is expected to fail.

The test above passes, as does `a_lan_inside_a_prefix_in_the_operators_table_is_reached_and_leaks_nothing_once_it_is_lost`. It costs two rules for each such LAN.
