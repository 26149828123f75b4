# Right defaults: the MTU, TCP's segment size, the inventory and a full connection table

Bugs 288, 289, 290, 293 and the first half of 294. Each was shown by a script on real daemons, which failed before and holds now.

## The MTU (289)

1,320 refused a QUIC client's first datagram over IPv6 (1,328 bytes), and left VXLAN over IPv6 with 1,250, under IPv6's least. 1,350 is the smallest value that cures both.

Its price is the trail. A tunnel of 1,420 carries 1,320 whole for 21 hops, and 1,350 for only 6. Later hops cut each full packet in two.

| option | result |
|---|---|
| 1,350 for everything | Bulk TCP, which sends nearly all full packets, would go in pieces on long paths, and on any detour of over six hops. Not built |
| 1,350, with TCP clamped to 1,320 | Chosen. TCP is as it was, and only large UDP on long paths pays |

An `mtu` that the operator sets holds for TCP too.

## The clamp (290)

nftables can clamp, but a host without it would then stay broken, and the rule would be one more thing that a flush removes. The switch sees every packet anyway, so it does it, for one look at the protocol and one at the flags.

The egress is the right place: the size that a host is offered limits what it sends into that node's device. The ingress clamps too, since the far node may be of 0.3.0. TCP-AO signs the options, so such a handshake is left alone. The MD5 option does not sign them.

## The inventory (288)

The checks read the configurations that were made, and not the inventory, so a tunnel's own endpoints and a site's overrides need no code of their own.

Refused is only what cannot work: an endpoint inside `networks`, and one caller with two nodes at one endpoint. Two sites may rightly use one private address, and a port may be forwarded, so those are pointed out.
The search for nodes that are cut off goes through relays only. It is sound and not complete: two leaves that hang on different islands of relays are missed if a single start reaches both.

## A full connection table (293)

Outside an epoch, hellos went only to `ff02::1`. Multicast is never answered, so its entry is never assured, and a full table refuses a new one. The unicast entry of the same tunnel lives on for two minutes.

| option | result |
|---|---|
| `notrack` for the port | Not built. A firewall that admits the port by `ct state new` would shut the tunnel |
| Store each far end | Not needed. The neighbour that did not restart still knows it, and its first datagram teaches the other |
| Send a copy to the last far end | Chosen. The relay is back 0.2 s after its neighbour, where it never came back |

A host that refuses all new connections still cannot begin a tunnel after both entries have run out. The log then names the firewall.

## READY (294)

sd-notify 0.5.0 and 0.5.1 take only a path. The protocol is one datagram, so twelve lines replace the crate.
