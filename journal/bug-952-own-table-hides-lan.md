# With a `table` of one's own, a network around the host's LAN hides that LAN

**Found by** a Claude model, while it tried its fix of [bug 631](bug-631-network-around-tunnels-ends.md).

**How it showed.** Another node announced a /16 around the uplink's /24, and the operator's rule looked in `table` for all destinations. The tunnel lived for some seconds. Then the host no longer answered its router's ARP requests, presumably because of its strict reverse-path filter.

**Cause.** A wider prefix is taken to be harmless, as the longer match wins. That holds only within one table.

**Fix.** Such a LAN gets a `throw` route in that table, as it does under an exit's route. The same run then lost none of 500 pings, against about 180 before.

**Test.** `a_network_around_the_uplink_leaves_it_to_the_host`.

**Cost.** One route for each such LAN.
