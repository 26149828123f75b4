# A header that is enough for a relay

**The problem.** A relay read the IP packet for its TTL, its ECN field, its tenant and its flow, and grew the datagram by two bytes. A relay in the kernel should not have to move a packet,
and one that carries a sealed payload cannot read it. So all four had to move into the header, and the ingress had to leave room for the trail.

Two things left little choice.

- **There was no byte to spare.** A tunnel of 1,420, less 48 for IPv6 and UDP, less the default MTU of 1,350, leaves 22 bytes. Version 0.4.1 uses all 22 on a path of three hops with a class's stamp, and leaf to leaf is three hops. The MTU cannot shrink, since IPv6 inside VXLAN needs 1,350.
- **Test rigs read the header.** They find the packet at 9 + 2*n* + 2*w*, the destination at 6, and a copy by its first option. A new layout would have made some twenty of them blind without a word.

## Options

These were weighed on paper. The sizes are with a stamp of 7 bytes, on the last of three hops.

| option | bytes | hops that a full packet crosses whole | why not |
|---|---|---|---|
| 0.4.1 | 22 | 3 | a relay reads the payload |
| a fixed header of 32 bytes with 11 entries, as a prototype had | 39 | 0 | every full packet goes in pieces |
| 0.4.1's, and 7 more bytes of fields | 29 | 0 | the same |
| the fields as an option, which old relays would copy | 30 | 0 | the same, and old relays lower the inner TTL where new ones do not, so it needs a translation anyway |
| the fields in the outer IPv6 header | 22 | 3 | a flow label for each packet ends segmentation offload, and no hop's seal covers it |
| a tag of 16 bits, four bytes of fields, and the stamp as a fixed field | 23 | 2 | a class costs a hop |
| **a tag of 16 bits, four bytes of fields, and no entry for the sender** | 22 | 3 | chosen |

The receiver knows its neighbour, so the last entry of the trail said nothing. Each relay now writes down the node that the packet came from, into the slot that held its own waypoint.
The first byte counts the words ahead and the ninth the nodes behind, so the old formula for the packet's place still holds.

## What it gives up

- **The tag has 16 bits.** [An earlier decision](extended-header.md) kept 32. One restart in 65,536 now admits data that was under way in the link's last epoch. Loop freedom rests on the trail and a safe restart on the gate, and neither on the tag. Control packets keep all 32 bits.
- **Queues tell 4,096 flows of a sender apart,** and as many for TCP, where they told 8,192.
- **A relayed packet has its final size from the start,** and a slot to spare. On a path of six hops that is 8 bytes more than before, on average. Where that room would cost pieces, it is left out.
- **A relay's weights need the ingress to know the tenant.** A tenant's number is a hash of its lowest address and not of its name, because the digest by which nodes compare their tenants ignores names.
- **A datagram no longer names its sender,** so what waits for a restart keeps that beside it. The handover to the next daemon uses the old layout, which both versions read.
- **There is no room for a number on each hop,** which would have replaced the fingerprints that find an interface's repeats.

## Wrong guesses

- **Room for four relays seemed enough,** as fastest paths between cities cross 1.9 tunnels. But the shortest paths of the generated network of 900 nodes have a median of 6 hops, and 63% have over 5, so most packets would have woken a daemon once.
  Room for 12 would cover 99.5%, and cost about 19 bytes a hop more than 0.4.1 did. Only a network of over 64 nodes counts hops in its map, and no leaf does. So the egress now tells each poll's hops in four spare bits of its receipt, which costs no message and no byte.
- **Five bits of TTL seemed enough,** with the egress noticing a larger TTL that had run out. The test with a chain of 65 daemons wants the answer from node 64. From the 31st relay on, the daemon therefore reads the packet's own TTL. The kernel never relays that far.
- **The test for QUIC on any port** watched first bytes in each queue. It has no stateless form, so it moved to the ingress, which now decides for every queue on the way.
- **Marking a header as congested** first counted a datagram that it could not read as marked, so CoDel dropped nothing from it. A test of tenants' queues found that.

## Measurements

These are of the version with a fixed room of four slots, beside d18e2f61.

| instructions for a packet, by `scripts/count-instructions` | d18e2f61 | this header |
|---|---|---|
| both ends | 7,428 | 7,368 |
| a relay | 3,811 | 4,035 |
| both ends, with 1,000 tenants | 8,220 | 8,394 |
| a relay, with 1,000 tenants | 3,969 | 4,149 |

So the daemon's relay did not get cheaper, though it no longer parses the packet. It still takes the header apart and writes it anew, and it seals 8 more bytes. The gain is that the kernel can relay.

A chain of five real daemons was upgraded one node at a time, and then taken back, once over interfaces of 1,420 and once over encrypted tunnels. Each way 22,000 packets crossed, a quarter of them full. None was lost or repeated, all had the right TTL, and `traceroute` showed every node after each of the ten steps.
