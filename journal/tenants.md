# Tenants

## The problem

Any customer's container could reach any other's, and a full tunnel was shared by senders and flows. Beside 32 backups from three nodes, one replica got 0.47 of 17 Mbit/s.

## Who checks

A node that cannot enforce tenants must not be trusted to. Only the last of these options was built.

| option | why not |
|---|---|
| The ingress writes the tenant into the header | 0.3.0 zeroes the spare byte, a critical option would cut every path through an old relay, and the egress would be trusting the ingress |
| Refuse a tenant's traffic to and from nodes that are not known to enforce | An old relay strips that knowledge from records, so a rolling upgrade would black out customers. Two old ends would still talk |
| **Every node checks every packet by its addresses** | |

So one enforcing node anywhere on the path is enough. On a chain of three real daemons, with 0.3.0 at either end, at both, or at an end and the relay, 5 of 5 pings arrived within a tenant and 0 of 5 across.
The price is that the strictest node decides: a relay with out-of-date tenants drops what both ends have come to allow, and to the ingress that path then looks dark.

A path with no enforcing node cannot be mended, so it is shown. Records carry a digest of the tenants, for `status`, `map` and an alert. `neap fleet` cannot know versions. It refuses tenants for only some nodes, and 0.3.0 refuses the files that have them.

## What passes

- **Both tenants must agree.** Otherwise one tenant's `may_reach` would break the promise made to the other.
- **A default route opens no tenant.** Otherwise any two tenants that use an exit would reach each other.
- **An ICMP error goes by its quote.** Its source is any router, so the plain rule would break path MTU discovery. To pass all errors would be a way across. A sender in no tenant can still forge errors about a tenant's own packets.
- **A tenant's address cannot use another's VNI.** A VXLAN socket listens on all of a host's addresses, so any that a tenant may reach would be a way into other tenants' networks. A first fragment that ends before the VNI is refused too.
- Packets that waited for a restart are checked as they leave. Those already in a tunnel's queue at a reload meet the next node's check.
- Packets between two networks of one host never enter Neap. `neap check` warns of that, and the manual has the firewall.

## The queue

The levels were priority, sender and flow. Putting the tenant in the sender's place would have added none, but high priority takes half of the tunnel and traffic that cannot slow down takes 97%, both before any sender's turn.
So a tenant's levels are tenant, priority and flow, and the priorities' policy is applied to the part of the pace that the tenant could have. Packets of no tenant keep their senders.

Real daemons, 20 Mbit/s, CUBIC, and a machine with a load of about 70 on 32 cores. The replica has weight 2 against 1, and the 32 backups come from three nodes. Each figure is one run's replica, in % of its weighted share of what both got.

| | no tenants | weights | and a longer queue |
|---|---|---|---|
| at a relay, 80 ms round trip | 4 | 97 | 99 |
| all from the ingress, equal weights | | 93 | 95 |
| inside VXLAN, by VNI | 4 | 97 | 99 |
| backups marked EF | | 96 | 99 |
| 32 Mbit/s of UDP marked EF | | 96 | 98 |
| 100 Mbit/s | | 98 | |
| 160 ms | | 83, 82 | 98 |
| 160 ms, equal weights | | 74 | 99 |
| six labs at once on three cores | 4 | 24 to 64, eleven runs | |

Weights alone missed 90% on long paths. After a drop CUBIC keeps 70% of its window, CoDel's 15 ms run dry, and the backups take the turns. So where tenants compete, one with n bulk flows gets 45 ms over the root of n, and at least 15.
In the one run of the last row that was examined, the daemons waited for a core 78% of the time, the lab called it invalid, and round trips were 140 to 430 ms.

Tunnels on one uplink divided it by their bulk flows, which undid the weights when the replica and the backups went to different nodes: 0.54 against 16.8 Mbit/s. Dividing by the weights of the tenants that have bulk gave 10.7 against 6.2.
A tenant still counts once for each tunnel, and traffic that cannot slow down still goes first between tunnels. Mending that needs one queue for the whole uplink.

The simulator has no tenants. Admission knows only that other tenants' bulk will not make way, and still values a path for bulk by its number of flows.

## Cost

`scripts/count-instructions`: the plane's instructions for each packet, with encryption, for 4,000 uneven flows of small packets. The memory back end stands in for the kernel, so the real shares are smaller. Cache misses are not counted, and no tunnel is full.

| | ingress and egress | relay |
|---|---|---|
| before classes | 6,855 | 4,562 |
| after them, none configured | 6,900, +0.7% | 4,571, +0.2% |
| before tenants, now with AES | 6,339 | 3,590 |
| after them, none configured | 6,404, +1.0% | 3,596, +0.2% |
| 1,000 of each | 7,002, +9.3% on the line above | 3,731, +3.8% |

The first version searched the prefixes for every packet, on a guess of 200 instructions. It took 600, which made 1,000 of each cost 22% at the ends and 16% at a relay.
Each thread now remembers the verdicts of 16,384 pairs of addresses. Traffic spread evenly over many more pairs would pay for the searches again.
