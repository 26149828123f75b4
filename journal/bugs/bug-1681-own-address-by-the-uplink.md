# Bug 1681: a packet for the host's own address can leave by its uplink

**Found by** [`scripts/check-package`](../package-under-systemd.md), when a pool gave the guest the very address that its sender used as a target. 0.4.1 has it too.

**How it showed.** A socket that names the uplink sends to the host's own IPv4 overlay address. The kernel finds no route by that interface, asks for the address by ARP, and a router with proxy ARP gets the packet in the clear. Packets for any other sealed address are dropped.

**Cause.** The seal passes a packet for a local address to any next hop but a default gateway, because IPVS in direct-routing mode needs that ([bug 392](../seal.md)). Here the next hop is the address itself.

**Fix.** nftables cannot compare two fields, so the rule puts the next hop into a set and looks the destination up there. A packet whose next hop is its destination no longer passes. Refusing a next hop inside the sealed prefixes would have broken a balancer whose servers lie in a range.

**Test.** `a_packet_for_the_hosts_own_address_leaves_for_a_balanced_server_and_not_by_proxy_arp`. It hands the packet on with `dup to`, as the tests' kernel may lack IPVS.

**Cost.** One update of a set for each packet that a balancer hands on. For 100 ms after such a socket has sent to a balanced address, that address's packets on the same interface are dropped too.
