# Bug 1681: a packet for the host's own address can leave by its uplink

**Found by** [`scripts/check-package`](../package-under-systemd.md), when a pool gave the guest the very address that its sender used as a target. 0.4.1 has it too. **It is not mended.**

**How it shows.** A socket that names the uplink sends to the host's own IPv4 overlay address. The kernel finds no route by that interface, asks for the address by ARP, and a router with proxy ARP gets the packet in the clear. Packets for any other sealed address are dropped.

**Cause.** The seal passes a packet for a local address to any next hop but a default gateway, because IPVS in direct-routing mode needs that ([bug 392](../seal.md)). Here the next hop is the address itself.

**Why it stays.** The rule must tell those two cases apart, and nftables cannot compare two fields. Refusing a next hop inside the sealed prefixes would break a balancer whose servers lie in a range. The set that the seal uses to recognise neighbours could do it, but that change needs a test with IPVS. No other node's traffic is concerned.
