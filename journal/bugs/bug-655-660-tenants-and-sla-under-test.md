# Bugs 655 to 660: tenants and `neap sla`, tried by someone who built neither

All runs had two to four real daemons with encrypted tunnels, on two cores of a crowded machine. Each figure is one run.

## Tenants

No packet crossed between two tenants' containers: plain, protected, fragmented, with extension headers, as an ICMP error or inside VXLAN, nor in a flood through restarts, crashes, blank disks, reloads, new policies and nodes of 0.3.0.
Broadcast, multicast and source-routed packets did not arrive without tenants either.

Three tenants on 12 Mbit/s, in % of what all three delivered. A reload changed the weights.

| traffic | weights 1, 2, 3 | then 6, 1, 1 |
|---|---|---|
| 1, 16 and 4 TCP flows | 17, 32, 51 | 65, 20, 15 |
| three UDP floods | 17, 33, 50 | 74, 13, 13 |
| TCP, UDP marked EF, TCP marked CS1 | 17, 34, 50 | 75, 13, 12 |
| small UDP, TCP, large UDP | 14, 33, 53 | 68, 14, 18 |

Weights divide bytes on the tunnel, so small packets deliver less. The TCP was BBR. In further runs, three to five at once, the lone flow that was due 75 got 58, 61, 68, 74 and 75, and with CUBIC 67, 72 and 75. In the worst, BBR's window stayed at 17 KB against 25 in the best. It was not tried on a quiet machine.

**655, not mended: a gateway whose first address is a tenant's breaks path MTU discovery for the others.** Its kernel sends every error from that address, and an error from a third tenant is refused. It got a warning, and was [mended later](bug-655-a-gateways-own-errors.md).

| option | why not |
|---|---|
| Pass errors from the node's own addresses, or give them another source | Whoever holds that address could then send errors of any content to another tenant |
| Give each route a source in its prefix's tenant | The host's own programs would become members of every tenant, and a node with one address gains nothing |

**656: an IPv6 first fragment that ended among its extension headers passed the check of VNIs,** as it showed no port. It was found by reading, and shown by a unit test. On real daemons no such frame arrived even without tenants, but other kernels may reassemble it.

**657: one-sided entries of `may_reach` got no warning** if they lay around the other tenant's prefix, were answered only in the other IP version, or were not the first.

## `neap sla`

A game sent 50 packets a second for 35 s, and kept its own record. Loss was exact, and gaps were within 6 ms, through one-way cuts, a paused egress and a full disk. Deaths, restarts, a paused ingress, clock steps, torn files and a relay of 0.3.0 all made their minutes lacking. Three answers were wrong in minutes that passed for complete:

| bug | case | truth | answer | now |
|---|---|---|---|---|
| 658 | the far gateway withdraws its network | 46% lost, a gap of 16 s | 0.1%, 24 ms | `unreachable` |
| 659 | a third of the packets are full-size, and only those are lost | 4.5% lost | 0% | `too_large` from 1% of packets, not 50% |
| 660 | TCP in a burst every 105 ms | no loss, a worst delay of 3 ms | a gap of 106 ms | an overtaken packet must be 10 ms late, like any other |

For 658, marking every withdrawn network would leave a site lacking for good over one unused LAN. So the flows are searched once, when a network is withdrawn. That is not kept across the ingress's restart.
659 is only marked. To measure full-size packets, the header needs room for their stamps.
Both were mended [later](bug-658-659-765-766-sla-too-low.md).
