# A wider route by the uplink kept a lost network announced

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** With an IPv6 next hop for IPv4, or only a device, the LAN's traffic left by the uplink and the standby was not used.

**Cause.** Only a gateway of the route's own IP version made it the uplink's.

**Fix.** Next hops are compared whatever their form. A network that the host is on never counts as the uplink's, or `default dev eth0` would withdraw eth0's own LAN.

**Test.** `a_wider_route_by_the_uplink_is_no_way_whatever_form_its_next_hop_has`, on real daemons. It fails on 0d14617.

**Cost.** None.
