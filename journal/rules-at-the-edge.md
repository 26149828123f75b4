# Giving packets their rules about paths

How a packet gets its [rule](../docs/guide/rules.md), and why no relay can lead it astray. The core only finds paths among a set of nodes.

## A bound packet names its nodes

Waypoints are link numbers. A relay that restarts or reloads may give a number to another tunnel, while a far ingress still uses the old one. There were two ways to close that.

| way | against it |
|---|---|
| each relay looks up the tenant's tags | Relays must hold the same policy as the ingress, in the kernel too. Between two tenants they need both numbers. It cannot work with files alone |
| the ingress writes the ids of the nodes behind the waypoints, and each relay compares the next one | 2 bytes for each relay, and only on bound packets |

We took the second. A relay needs no policy, so one with an old or empty disk is safe, and the core can use a path from the map without waiting for a probe. Only "metered" is the relay's own knowledge, and it has that from the greeting on.

An ICMP error and an anycast answer quote the packet, so they go back along its trail, bound as it was. The relay that makes one need not know the tenant.

## One version whole

The seeded test found a packet that neither the old policy nor the new allowed. One edit tagged a node and metered the tunnel to it. The ingress had the new tags, while the map and the relay still had the old word on the tunnel. So `never` now also keeps off what the ingress's own policy calls metered. That goes by pairs of nodes, so it does not cover one of two parallel tunnels.

## Rules are made on demand

A thousand tenants could form half a million pairs. So a pair of lists and a class's word become a rule only when a packet has them. That packet waits in the queue that holds packets through restarts, for one turn of the control thread. The book of rules is published with the table that obeys it. With no rule set, a packet's terms are the default and nothing is looked up.

## A shared prefix

Two first tries were wrong, and tests of whole nodes found both.

- Choosing the nearest allowed announcer by the vector's metric chose one that was near only through a forbidden node.
- Correcting that choice microseconds later was too late: the first packet had tied its anycast connection to that node.

So the first packet waits until the rule's own path is known to each announcer that could win. The usual node is kept unless it is barred or twice as far, so that a new rule resets few connections.

## What the checks judge

`neap drain` and `neap apply` ask only whether an allowed path remains between each pair of a tenant's networks, or of all nodes for a class. They do not go by the flows of the moment, since a backup runs at night. Their check for room takes no account of rules.
