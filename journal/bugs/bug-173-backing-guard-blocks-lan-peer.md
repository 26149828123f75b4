# Bug 173: the guard behind a shared LAN blocked the tunnel to a peer there when the port failed

**Found** by a tester of the fixes, a Claude model that had not written the code. The fix of bug 145 caused it.

**How it showed.** A host's default route led to its peer's LAN too. When the port failed, the host was off the overlay for 6 s, or for as long as the carrier was away.

**Cause.** The guard stood in the main table, where the tunnels' datagrams cannot pass it by.

**Fix.** That of bug 172: the guard leaves an encrypted peer's address out. Putting it in table 6328 was set aside, as every such host would then have all the rules of an exit's client.

**Test.** `a_tunnel_to_a_peer_on_a_shared_lan_can_take_the_default_route`.

**Cost.** See bug 172.
