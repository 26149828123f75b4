# Delivering a protected packet once

## Problem

Once a packet is sent twice, the egress must drop one. A sequence number and a window do that only while the egress remembers. Three things break the usual design:

1. The egress crashes, and is back in 30 ms while the second copy is still under way.
2. A relay of 0.3.0 strips the original's number, and the copy arrives by another path.
3. The egress is rolled back to 0.3.0 while originals wait at a neighbour.

## Who names the session

| option | verdict |
|---|---|
| The ingress picks a random id, and the egress takes any new one, much as 802.1CB takes any number after a reset | Tried as a mutation. The tests of a crash, a replay and random faults each saw a duplicate. |
| A quiet time after each start | On paper. Nothing bounds a packet's life below several seconds, and every cold start would drop protected flows for that long. |
| Windows in shared memory that the keeper holds | On paper. It does not cover a reboot, or a start after the keeper has gone. |
| **The egress grants the id, together with the window** | Chosen. Lost state then only loses packets. An ingress saves nothing across a restart, an old egress gets no copies, and a full egress grants nothing. |

Requests ride on the flow's own packets, and reports are ordinary data, so the control thread has no part in it. The reports also bring each class's counts back. The price is a round trip of loss after the egress crashes.

## The window

A bitmap must be sized for the rate: 200 ms at a million packets a second is 25 kB for each session, or 125 MB for 5,000. The window keeps the gaps instead. A test holds 5,000 sessions under 2 MiB without loss, and under 34 MiB when each loses every second packet.

## Old nodes

| option | verdict |
|---|---|
| The number is optional, and is stripped | Tried as a mutation: duplicates. |
| The number is critical, and the packet is dropped | A black hole until the ingress notices. |
| The egress matches stripped packets by a hash of their bytes | On paper. It needs state for unprotected packets too, and a crash loses that. |
| **The last new relay wraps the original** | Chosen. It costs about 45 bytes, and only on such a path. |

The ingress also ends its sessions when their egress stops. I took that for needless and removed it. A rollback that took a second then lost 549 packets, where it loses under 50, so it is back.

## Found on the way

- A cut lost 10 packets although the second path worked. The vector had no route for 20 ms, and the node's prefixes went with it. A node with a second path now keeps them for 3 s.
- A path that damages packets would win the race and use up their numbers. The egress checks a numbered packet's checksums first.

## Cost to other traffic

`scripts/count-instructions`, against a build in which every test for protection is the constant `false`. The aim was nothing at all.

| instructions a packet | both ends | relay |
|---|---|---|
| first version | 134 of 6,725 | 25 of 3,766 |
| with the look for a number out of line, and the flow hash without an iterator | 97 of 6,667 | 26 of 3,778 |

One protected TCP flow carried 2.2 Gbit/s where a plain one carried 4.7, with five daemons on four cores (one run). It resent 3,675 segments, probably because the two copies are delivered by different threads.

## On real daemons

`neap-lab run`, four nodes, 500 packets a second, the second path 10 ms slower. Through a cut, a relay's death and a pause, four runs each, the protected flow lost nothing, and the plain one 0.11 to 0.16 s of packets. Its worst packet was 11 ms late in ten runs, and 17 and 31 ms in the others.

A plain UDP client saw no duplicate through a crash, an orderly restart and a rollback, or beside a relay of 0.3.0. An orderly restart of either end lost nothing. A rollback of the egress lost 4 packets, and a plain flow none.

On a quiet machine, 70 s with every tenth flow protected, alternating with none protected, three runs each. There was no duplicate and no revisit.

| | protected: lost, % | p99 excess, ms | overhead | others: lost, % | p99, ms | with none protected: lost, % | p99, ms |
|---|---|---|---|---|---|---|---|
| 90 nodes with bursts, scale 0.02 | 0.024, 0.029, 0.014 | 5.7, 4.4, 4.2 | 0.98 | 0.91, 0.96, 0.92 | **15.1, 15.0, 9.9** | 1.07, 1.16, 1.17 | 10.9, 8.1, 7.3 |
| 30 nodes at peak with seven random faults, scale 0.01 | 0.057, 0.081, 0.058 | 109, 129, 132 | 0.94 to 0.98 | 0.50, 0.59, 0.55 | 132, 130, 131 | 0.53, 0.52, 0.67 | 134, 130, 131 |

- With bursts, the others' p99 missed its bound of a tenth. The simulator shows the same over 70 s (8.4 ms against 6.3). The guess is that copies get idle lossy tunnels priced sooner. Those runs also had 5, 2 and 0 flaps, against none, before a later change to the choice of paths.
- With random faults, the longest outage of a protected flow was 0.14, 0.13 and 0.23 s, and the median 7 ms. These were not traced. In a run of one relay's death on a network of that size, the only two protected flows that lost packets had that relay on both paths, as the way round it was 124 ms slower.
- On four crowded cores the bursts gave 0.020 and 0.024% lost, a p99 of 14.7 ms, and 18 and 0 flaps.
