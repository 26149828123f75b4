# A node's own traffic to an anycast address that it had withdrawn left in the clear

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** Up to a second of it took the default route each time that the manual's health check failed. A LAN's port that went down did the same.

**Cause.** What the host has itself had no guard. One came only after the next review, and a turn of the control thread.

**Fix.** Where another node announces it too, a guard stands behind the host's own address or route from the start. It goes when the overlay's own has come. None stands where a wider route of the host's would take over, as it would hide that. A tester of the fix, a Claude model, showed that a wider route by a router on the LAN's own port goes with that port, so such a route no longer counts.

A LAN with an encrypted peer on it first had no such guard, as that cut tunnels off (bugs 172 and 173). Its guard now stands in a table that is tried after the main table's specific routes, with a `throw` route for each peer.

Traffic to the peer's own address then passed through that hole, for up to a second. A hole for the tunnels' mark alone will not do: a reverse-path filter's lookup has no mark, so the peer's datagrams would be dropped, for as long as a port has no carrier. So further rules refuse what is surely neither: the host's unmarked TCP, ICMP and UDP, but for IPv4 from the tunnels' port. `the_address_of_a_peer_on_a_shared_lan_is_refused_from_the_moment_that_it_is_lost` was expected to fail, and now passes.

**Still open.** What the host forwards or marks, and other protocols, still pass the hole. Rules for forwarded traffic would make the IPv4 filter read ports, and it would then drop a tunnel on its spare port. On an exit's client it reads them anyway, so there such a tunnel, behind that filter, cannot take the default route to a peer on a lost LAN until the guard goes. `what_a_host_forwards_to_a_peer_on_a_shared_lan_is_refused_from_the_moment_that_it_is_lost` is expected to fail.

**Test.** `what_a_host_loses_takes_no_uplink_before_another_node_takes_it_over`. Without the fix it fails at its wait for the guards. The tester's script shows the leak, and passes now. `a_wider_route_over_the_same_port_does_not_cost_a_lan_its_guard` failed likewise. `a_shared_lan_with_a_peer_on_it_is_refused_from_the_moment_that_it_is_lost` was expected to fail, and now passes.

**Cost.** One route for each such prefix, and a read of the main table every 5 s on such a node. Up to six rules where a peer is on such a LAN.

**Closed since** by [the seal](../seal.md).
