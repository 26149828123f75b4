# 158. A gateway dropped the tunnel of another node on its LAN as nested

Fixed. Found by the check of the host's side, by a Claude model that had not written the code.

**How it showed.** A laptop behind a gateway called the same hub as the gateway, from the same port. It got through only by its spare port, after 5 s.

**Cause.** The fix of bug 71 judged by the source port, the destination and the payload, and left out the source address.

**Fix.** The source must also be one of the host's own addresses.

**What is left.** A machine that the gateway masquerades to its own address and port is still taken for the gateway. Only the session's number in the message could tell the two apart, and that was not built. `nor_is_it_when_it_is_masqueraded_to_our_address_and_port` is expected to fail.

**Cost.** A nested message from an address that the host got a moment ago is not caught until the daemon has heard of that address.

**Test.** `another_machines_tunnel_to_our_peer_is_not_taken_for_our_own`, which failed before.

**Since then:** see [sealing an exit's traffic](../sealing-exits.md).
