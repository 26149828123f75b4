# With a `table` of one's own, a network around the host's LAN hides that LAN

**Found by** a Claude model, while it tried its fix of [bug 631](bug-631-network-around-tunnels-ends.md).

**How it showed.** Another node announced a /16 around the uplink's /24, and the operator's rule looked in `table` for all destinations. The tunnel lived for some seconds. Then the host no longer answered its router's ARP requests, presumably because of its strict reverse-path filter.

**Cause.** A wider prefix is taken to be harmless, as the longer match wins. That holds only within one table.

**Fix.** One was tried and undone. Such a LAN got a `throw` route in that table, as under an exit's route, and the run then lost none of 500 pings. But a check by another Claude model showed that the hole leaks while no daemon runs, which is worse than this bug.

**Test.** `a_network_around_the_uplink_leaves_it_to_the_host`, expected to fail.
