# Bug 1846: one metered tunnel takes down every tunnel that is bound to a LAN address

Found by a new tester of the fix of bug 1715, a Claude model, on real daemons.

**How it showed.** A hub had its public address on its LAN, and reached its provider by another device. With any metered tunnel, even one that was off, its bound tunnels never came up.

**Cause.** The first fix of bug 1715 made a tunnel leave by the device that has its address, as soon as a metered tunnel was on another or on none that was known.

**Fix.** A tunnel names the device by which its peer is heard, and only on a host where a metered tunnel is bound to a line of its own.

**Cost.** A metered tunnel without `bind` no longer keeps the others off its line.

**Test.** `beside_a_metered_line_a_tunnel_may_still_be_bound_to_an_address_that_is_not_on_its_uplink`.
