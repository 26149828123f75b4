# Which sources a node speaks for

Any user of any node could bind a foreign address and be believed two hops away, and the answer left by the victim's default route. A router advertisement sent to a neighbour's overlay address gave that host a default route.

| option | verdict |
|---|---|
| The kernel's reverse-path filter | All nodes are behind one device, so it cannot tell them apart. Not built. |
| Check at the ingress | It trusts every node to be upgraded and to know the receiver's LAN. Not built. |
| Accept a source only from the node that is chosen for it | It breaks anycast and standby gateways. Not built. |
| Accept it from any node with a prefix around it | An exit node could pass for every node. Not built. |
| **Accept it from every announcer of the longest prefix, and of the next while those are unreachable** | Chosen: these are the nodes to which an answer could go. |
| Sign the trail, or encrypt from end to end | Only this would stop a relay from forging. It needs a key for each pair of nodes. Not built, and the manual says what is left. |

A prefix inside one of the host's networks is refused, so a second gateway to the same LAN would have spoken for nothing. Believing any announcer of it would let a remote 192.168.1.0/24 pass for the local one.
Such a prefix is now accepted only if this node announces it too.

## The cost

Instructions in user space for each packet of 100 bytes, counted by callgrind in the forwarding thread of real daemons in a chain of three. These are at the egress, with IPv6, on a plain tunnel:

| build | one at a time | bursts of 32, from 32 sources |
|---|---|---|
| 723cb1e | 6,460 | 1,070 |
| a second search of the trie, remembered for a run of packets | 8,520 | 2,375 |
| answers remembered by both addresses, from batch to batch | 4,710 | 1,074 |
| and the transport header parsed in line | 4,130 | 990 |

The guess was that a search costs little, as the library takes 41 ns among 900 prefixes. For a /128 it is about 1,800 instructions. `IpNet::contains` over the eight unroutable networks took some 400 more for each address, until it became shifts.

A relay does none of this, yet it then cost 3 to 4% more: the compiler had begun to copy a datagram's origin for each call. That is now passed by reference.

The whole change against 723cb1e, as the least of five runs, over IPv4 and IPv6 on plain and encrypted tunnels. Single runs differ by several percent, as batches fall differently. The kernel's share is not counted.

| traffic | ingress | relay | egress |
|---|---|---|---|
| one packet at a time | -36 to -11% | -7 to -3% | -34 to -11% |
| bursts of 32, one source | -10 to -3% | -2 to +1% | -6 to -1% |
| bursts of 32, 32 sources | -10 to -2% | -2 to -1% | -13 to -5% |
| bursts of 32, 16,000 sources in turn | -3 to **+4%** | -3 to -1% | **+30 to +111%** |

In the last row no answer is ever remembered, so the egress searches for each packet: 600 instructions more for a /16, and 1,200 for a /64. That misses the aim of 3%.
Sorted ranges would be quicker to search than the trie, but would have to be built anew at each change. They were not tried.

## Many announcers

The search for overlaps compared each prefix with all inside it, announcer by announcer. 3,000 nodes that shared 120 nested prefixes stopped the control thread.
Each prefix is now compared with the closest around it, which is one pass, and every overlap is still reported at its innermost prefix. Replacing a record and `neap status` also walked all announcers for each one, so those became a map.
With those 3,000, the longest gap in the watchdog's feeding was 2 s, and no ping was lost.

Suspended prefixes live only in the directory, so the router's cap missed them. The directory now counts both kinds, and drops the longest list of suspended ones first, which spares an honest gateway's few.
After 1,572,864 had been given up, the kernel held 1,048,579 routes into the overlay and the daemon 582 MB.

## Data that outruns its record

In a storm of restarts on twelve machines, two nodes warned of an honest source and advised `accept_sources`. Each had restarted 2 to 4 s before, and its log named the ingress only by its id, so it had no record of it.
The first guess was that they had dropped those packets. They had not: a node that has just restarted already held them, and the witness shows them arriving together, up to 0.45 s late. The warning was noted when a packet was first refused.
Any other node did drop such packets, as when a node joins or announces a new prefix.

| option | verdict |
|---|---|
| Accept whatever comes from a node with no record | It opens the check after every restart. Not built. |
| Hold packets only from such a node | It misses a changed record, whose edition may come after the data too. Not built. |
| **Hold every refused packet for 1 s, in 512 KiB, and warn only when one has waited in vain** | Chosen. A packet is still delivered only by a table that accepts it. |
