# Bug 172: the guard behind a shared LAN killed a tunnel that was bound to another device

**Found** by a tester of the fixes, a Claude model that had not written the code. The fix of bug 145 caused it.

**How it showed.** A host had two tunnels to a gateway's LAN address, bound to the LAN's port and to an uplink. The second died 2 s after the start, for good.

**Cause.** An IPv4 lookup with a device passes over the LAN's route. It met the guard in place of the default route, and the kernel then took the peer to be on the uplink's own link.

**Fix.** Such a guard leaves an encrypted peer's address out (see [bug 145](bug-145-withdrawn-anycast-leaks.md)). That also fixes bug 173.

**Test.** `a_tunnel_to_a_peer_on_a_shared_lan_can_take_the_default_route`, which failed before at its wait for the guards to go.

**Still open.** Any other program that is bound to another device meets the guard over IPv4. The kernel returns a refusal before it compares devices, and no rule can match "any bound socket", so it would take a rule for each of the host's interfaces. That was not built. `a_socket_that_is_bound_to_the_uplink_takes_its_default_route_to_a_shared_lan` is expected to fail.
