# A bound socket reaches proxy ARP from an address that no daemon has seen

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** The router got 10 of 10 datagrams, with the daemon stopped.

**Cause.** The packet looks like one for a new LAN, which must pass.

**Fix.** None was built. A rule that gives the main table's longer routes a realm would tell the two apart, but a flush of the rules would then lock a new LAN out.

**Test.** `a_bound_socket_reaches_no_router_with_proxy_arp_from_an_address_that_no_daemon_has_seen` is expected to fail.

## Fixed since

The proof was turned round, so that a flush of the rules locks nobody out. A rule that suppresses every route ends only the lookups that fail, and the kernel gives its realm to the packet that it sends anyway. The seal drops that realm.

That rule first stood on every host. An existing test objected, rightly: any rule takes a host off the kernel's fast check of sources. So the seal also asks whether the source could be that of a LAN inside a prefix, and the rule is there only where the overlay has an IPv4 network or an exit. A new port of an exit's client leaked in the same way.

**Test.** `unseen.rs`. No rule of ours may look in the operator's `table` first, so there a new network inside an overlay prefix still leaks, and that test is expected to fail. By reading, so does any new network with an exit in that table.

**Cost.** One more lookup for what such a host sends and receives, which was not timed.
