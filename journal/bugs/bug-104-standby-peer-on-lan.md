# A gateway that lost its LAN refused the standby that it peered with there

**Found by** a tester of the host, a Claude model.

**How it showed.** 20 of 20 packets for the LAN left by the default route.

**Cause.** The dead tunnel's endpoint was no longer on an attached network, so it got the prefix refused.

**Fix.** An endpoint on a network that the host has left or lost displaces no prefix. See [bug 17](bug-17-outdated-address-refuses-a-network.md).

**Test.** `a_peers_address_on_a_lan_that_the_host_has_lost_does_not_keep_it_from_the_other_gateway`.

**Cost.** None.
