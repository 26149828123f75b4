# Bug 1764: a narrowed interface tunnel loses large transit for good

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** The path under a VXLAN tunnel narrowed, and ICMP said so. The relay then lost 80 to 98% of large packets.

**Cause.** VXLAN lowered the MTU of the route to the neighbour's link-local address. The daemon knew only the interface's MTU, and the host fragmented its probes, which passed. The program cannot fragment.

**Fix.** Probes are never fragmented, and an `interface` tunnel asks for its path's MTU as a built-in one does. See [the design](../tests-take-the-way-of-the-data.md).

**Cost.** Such packets go in pieces, by the daemon. Each port has one more socket.

**Test.** `large_packets_cross_a_narrowed_path_beneath_an_interface`.
