# Bug 1769: on VXLAN, transit takes another line than the hellos

Found by a Claude model's outside review of 0.5.0, on real daemons.

**How it showed.** A router spread by ports over two lines. Transit stayed on the one of 40 ms, which no hello measured.

**Cause.** VXLAN makes its outer port from a packet's hash. A relayed packet kept the hash that it came with. The daemon's had the one from which the kernel makes a flow label, and that cannot be had from the packet.

**Fix.** The program clears the hash, and the daemon's datagrams on interfaces have no flow label. The kernel then hashes the same addresses and ports for both.

**Cost.** One more call of a helper for each packet or run in `tc`. It does not help with `net.ipv6.auto_flowlabels = 3`.

**Test.** `transit_has_the_outer_port_of_the_tunnels_hellos`.
