# A socket that named the uplink passed the exit

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code.

**How it showed.** 8 of 8 datagrams of unprivileged sockets with `SO_BINDTODEVICE` or `IP_UNICAST_IF` left in the clear.

**Cause.** The exit's routes do not match such a socket. The kernel gives it the uplink's address and looks again, and that lookup met the rule for outside addresses.

**Fix.** A rule for each interface sends such lookups to a second copy of the gate's rules, in which no source leads to a default route. DHCP and the kernel's tunnels are spared. So are ports that a server may have, and nftables has a call from one routed again with the mark 83.
A route on each uplink with a useless source would have spared sockets that bind an address too. It was dropped on paper: it goes with its interface, and then fails open.

Three things were wrong at first. The seal's IPv6 question ran on into the second copy, which the random test of leaks showed at once. A tester found that an untracked call got no mark, and that an IPv6 TCP server on port 50051 was silent. [940](bug-940-preferred-uplink-meets-source-rule.md) and [941](bug-941-named-udp-server-on-high-port.md) stay open.

**Test.** `naming.rs`, and `random_sockets.rs`.

**Cost.** A socket that names an interface is refused even if it binds an outside address, since its lookup is the same. A client with one rule of the operator's has 125 rules in all.
