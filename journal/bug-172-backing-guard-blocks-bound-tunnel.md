# Bug 172: the guard behind a shared LAN killed a tunnel that was bound to another device

**Found** by a tester of the fixes, a Claude model that had not written the code. The fix of bug 145 caused it.

**How it showed.** A host had two tunnels to a gateway's LAN address, bound to the LAN's port and to an uplink. The second died 2 s after the start, for good.

**Cause.** An IPv4 lookup with a device passes over the LAN's route. It met the guard in place of the default route, and the kernel then took the peer to be on the uplink's own link.

**Fix.** A prefix with an encrypted peer in it has no such guard. That also fixes bug 173.

**Test.** `a_tunnel_to_a_peer_on_a_shared_lan_can_take_the_default_route`, which failed before at its wait for the guards to go.

**Cost.** Bug 145 is back for such a LAN: up to a second of the host's own traffic may take the default route when the port goes down, as on 0d14617. A host that is cut off for good is worse. On other shared LANs a program that is bound to another device still meets the guard over IPv4.
