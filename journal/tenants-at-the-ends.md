# Only the two ends enforce tenants

## The problem

[Every node checked every packet](tenants.md), so that one enforcing node on a path was enough beside 0.3.0, which checked nothing. But then what passed depended on the path.
A relay's refusals looked like a dark path, and each mechanism that leads packets round trouble led them round the check too: copies, detours, drains and the choice of a gateway (bugs 917, 935, 954, 1029, 1034).
The cure had been to trace every path once a second and fetch each relay's tenants. That took 340 lines, and left two known issues and three expected failures.
A relay in the kernel could not do the check cheaply, and one that gets sealed payloads cannot do it at all.

| option | verdict |
|---|---|
| Keep the relays' check, and go on mending | Each fix had brought a new case. |
| Relays check a tenant's number in the header | It trusts the ingress, so it adds nothing to that node's own check, and what passes still depends on the path. Not built. |
| **The ingress and the egress check** | Chosen. A fleet in which only relays have tenants loses its protection, so `neap check` warns there. |

The new test of copies then failed one run in five, and that was bug 1260. A protected class asks for its session on whichever packet is next, and the egress ignored a request on a packet that it refused. Beside a busy refused flow, the allowed ones got no copies. It now answers every request.

## ICMP errors

An error can come from any router, so it cannot go by its source. The ingress used to guess from the announcements whether its sender could have seen the quoted packet: several gateways, a wider network, an aggregate, an announced single address. Three expected failures showed forgeries that still passed.

| option | verdict |
|---|---|
| Only the receiving node checks that it has sent the flow | Every true error passes. But a sending node with tenants would no longer be enough by itself, and 0.4.1 as the receiver relies on the sender's check. Not built. |
| Both ends check that they have carried the quoted packet's direction | A network that receives by one gateway and sends by another would lose path MTU discovery for TCP. Not built. |
| **Both ends check that they have carried the flow in either direction** | Chosen. An error follows the same route as the flow's answers, so it meets a node that has seen those. Only flows without answers lose their errors there. |

The three forgeries now fail. The price is one more note in the table of flows for each tenant's packet at the ingress. Packets of no tenant pay nothing.
