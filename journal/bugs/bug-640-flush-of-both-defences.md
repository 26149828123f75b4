# Packets leaked while both the firewall and the routes were flushed

**Found by** the random test of leaks: see [the first entry](../both-defences-down.md).

**How it showed.** Every packet took the default route.

**Cause.** Nothing of Neap's was left in its way.

**Fix.** Partly fixed, by the smaller of that entry's two third defences: a `tc` filter on each uplink, the screen. It is classic BPF, so it needs no `CAP_BPF`. It does not repeat the seal: nftables stamps packets with a mark, and the filter judges only those without one.

| wrong guess | how it showed |
|---|---|
| A flush is atomic. | The kernel unhooks chains one by one, and the stamp went last: about 1,800 packets in 40 flushes under a flood. It is now made first, which left 2 in 80 on an exit's client. They were probably between two chains as the table returned. |
| Only the uplink's packets meet its filter. | A tester's LAN and container on macvlans were cut off. |
| The stamp does no harm. | A tunnel routed its outer packets by it. Such tunnels get no screen. |

Left are UDP calls from a server's port, ports without a default route, marked packets, and prefixes beyond the 128 widest. A table that 0.4.0 made has its chains in the old order until its first flush. Bug 755 stays too, since there the seal itself passes the packet.

**Test.** `nor_does_one_together_with_a_flush_of_the_firewall`, `a_host_without_an_exit_leaks_nothing_when_its_routes_and_its_firewall_are_flushed` and `no_packet_slips_through_while_the_firewall_is_being_flushed`. Two more are expected to fail. The exception for flowtables has met no kernel that has them.

**Cost.** The `clsact` qdisc leaves no room for an `ingress` one. The time for each packet was not measured.

## From a boot

The state now has each screened uplink's networks, so `neap guard` screens it before it is up: `an_uplink_that_comes_up_after_a_boots_guard_is_screened`. That first broke [other programs' set-up](bug-1050-boot-screen-takes-clsact.md). An interface that is made or renamed after the guard still waits for the daemon.

A call from a server's port and an answer from it are the same packet to a filter without state, so that part stays. Ports without a default route were not attempted.
