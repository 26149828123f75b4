# Bug 655: a gateway's ICMP errors came from another tenant

**Problem.** A host sends its errors from the source of its route back, which is its first address. If that was one tenant's, every node refused its errors about another's packets, and large packets vanished at a narrow LAN. A tester [found it](bug-655-660-tenants-and-sla-under-test.md), and a warning was all that it got.

| option | verdict |
|---|---|
| Judge every error by its quote alone | Any tenant could send another 1,200 bytes of its choice, or lower its path MTU. Not built. |
| Pass errors from nodes' addresses everywhere | Every relay would need the owners of addresses, and a node without `addresses` uses one that nobody knows. Not built. |
| Remember delivered packets, and pass errors that quote one | Costs every packet, and NAT and offloads change the quote. Not built. |
| **The ingress gives its host's own errors the quoted destination as their source** | **Chosen.** Other nodes' rules stay as they are, the source passes a strict reverse-path filter, and no tenant learns another's address. |

**Which errors are the host's own.** The last option had been turned down because a tenant could pose as the gateway. For IPv4 it cannot: the kernel forwards nothing from one of its own addresses, unless the operator sets `accept_local`. For IPv6 it can, and the manual's firewall would allow it, as that address is in the tenant's prefix.
A rule in our nftables table could drop those, but would fail open after a flush. So a host with an IPv6 address in a tenant sets its device's hop limit to 255, which no forwarded packet has. If that cannot be set, the errors are refused as before, and the log says what to set. The setting stays until the device goes.

**"Time exceeded" is still refused** from such an address. With the destination as its source, `mtr` would end the path there. That hop shows as silent. So are the errors of a separate router whose address is a third tenant's, as nothing tells it from that tenant's other machines.

**Evidence.** On real daemons a client learns the MTU in both IP versions, also from a gateway without an IPv4 entry in `addresses`. Four errors forged by the other tenant's machine reach the gateway, and none the client. With the check of the hop limit taken out, that test failed.

**Cost,** not measured: one test of an empty set for each entering packet, and a look at its protocol on a host that has an address in a tenant.
