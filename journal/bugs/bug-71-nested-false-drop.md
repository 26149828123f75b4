# Bug 71: masqueraded UDP was dropped as nested

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** A container's UDP got nothing through if its source port had the number of `listen_port` or of a spare.

**Cause.** Any datagram from one of our addresses and ports was taken for our own sealed message.

**Fix.** It must also be for a peer's address, and begin as a WireGuard message.

**Tests.** `masqueraded_udp_passes_though_its_source_port_is_the_daemons` in `tests/network/whole.rs`, which failed before.

**Cost.** An answer to a handshake from inside the overlay now goes back through it. Such a caller is still not followed.
