# Fast ends

**Problem.** Ingress and egress were each to do twice d18e2f61's small packets on a core, and did a little less than it. Segmented UDP was to be 1.5 times Nebula's and was 0.4 to 0.7 times. One TCP flow was to be twice Nebula's.

Only the aim for UDP is met. Figures are from VMs with an AMD EPYC, whose hosts took varying shares of their time, so runs of one build differ by a quarter and more.

## Where the time goes

One profile each of a sealed hub on one core with 64 neighbours, with the long batches below and with padded bundles. Shares are of that core.

| | ingress, 4.9 µs a packet | egress, 9.6 µs |
|---|---|---|
| the kernel, for the forwarding thread | 53%, about half of it reading the device | 61%, about half of it writing to the device |
| the card's receive path | 3% | 17% |
| our forwarding code | 38%: ciphers 8, the flow table 6, blocks 5 | 16%: ciphers 3, blocks 2 |
| the control thread and others | 6% | 5% |
| the seal's nftables rules, which are part of the first row | 0.5% | under 0.5% |

**The roofline.** With our code free the ingress would do 1.6 times as much, and the egress 1.2 times. Each neighbour of that hub sends too little to bundle, so the egress pays a datagram's whole way up and a packet's whole way down. The lean loop that did five times as much passed the host's stack by on both sides, and with it the host's firewall and sockets. So twice is out of reach for an egress that delivers by its device.
The guess that the seal's rules were dear was wrong for a plain node. An exit's client has more of them, and was not measured.

## Each change by itself

| change | before | after |
|---|---|---|
| joined UDP: one flow on four cores, thousands a second, direct; relayed. One run, with no check for a firewall | 290; 271 | 1,031; 726 |
| reads of 512 frames or 128 KiB, not 128 or 48: ingress, thousands a second | 159, 169, 169, 178, 182, 221 | 207, 221, 257, 273, 287, 297 |
| and those routed by destination | the row above | 226, 229, 273, 281, 282, 290 |
| the same reads: one CUBIC flow, Gbit/s, direct; relayed | 8.9; 6.1, and sealed 6.7, 6.7; 5.1, 5.1 | 10.0; 7.3, and sealed 7.5, 6.4; 5.2, 4.7 |
| the hop's checksum in vectors: ns for 1,320 bytes; for 160 | 98; 9 | 49; 19 |
| a lane found by its rank, not by a search | 4.3% and 1.6% of the profiles were in its callers | not measured by itself |

Routing by destination gains about what the runs differ by. A batch is only what is waiting, so none of this makes a lone packet wait.
A later comparison beside d18e2f61, on a far noisier host, is in [the manual](figures-before-0.5.0.md#the-ends). In its calmest round the ingress did 303 and 323 against 204 and 238, and the egress 165 and 151 against 133 and 143. In the other two the ingress was no better than d18e2f61, and the egress in one was a third worse.

## Joining UDP again

[Bug 63](bugs/bug-63-merged-udp.md) ended it, since a firewall takes a frame for one packet. But a write takes over 2 µs and one flow's writes take turns, so nothing else can pass half a million a second.

| option | verdict |
|---|---|
| join for sockets that have `UDP_GRO`, as the kernel does for a card | Right, but nothing tells another process of that option. BPF could read it, with the kernel's types and a program on the device. Not built |
| have the kernel's GRO do it, by `IFF_NAPI` | It still takes a write for each datagram, and merges only if a timer holds packets back. Not built |
| join what the sender sent as one batch | The sender could then slip datagrams past the receiver's rules |
| read the firewall's rules, and join unless one could tell | Every `counter` can, and iptables puts one on each rule |
| join while the host has no chain but ours | Chosen. A host with a firewall keeps its meaning and its old rate |

The forwarding thread reads nftables' notices itself, once in a batch that has a large datagram. Word from another thread would come late, and the first packets after a new rule would pass it.
Only the node's own addresses get frames, as a container's firewall cannot be seen. `iptables-legacy` gives no notice, and its list of tables is for root alone, so a daemon that is not root goes by whether any module uses `ip_tables`. Neither of those two ways has a test.

## Beside Nebula and wireguard-go

Three nodes in a row on four cores of a busy machine, three alternating runs, the median and range. Nebula is 1.12.0 with its offloads and its own relaying, built with Debian's libraries and without its DNS settings. wireguard-go is 0.0.20260522. This load counts its packets, and does not check their bytes. Neap lacks the last two changes above.

| | unsealed | sealed | d18e2f61 | Nebula | wireguard-go |
|---|---|---|---|---|---|
| segmented UDP, thousands a second | 681 (571-861) | 629 (618-709) | 166 (162-180) | 377 (356-439) | 179 (158-249) |
| relayed | 435 (398-491) | 483 (474-504) | 160 (150-169) | 232 (229-277) | 128 (73-133) |
| µs of the daemons' CPU for each, direct | 3.9 | 4.2 | 10.5 | 3.2 | 9.8 |
| one CUBIC flow, Gbit/s | 5.3 (4.9-6.8) | 5.1 (5.0-5.3) | 5.0 (4.7-6.1) | 4.8 (4.7-5.5) | 2.4 (2.0-2.7) |
| relayed | 3.6 (2.9-4.6) | 3.8 (3.2-4.1) | 3.3 (2.8-4.2) | 2.8 (2.5-3.0) | 1.3 (0.9-1.5) |
| Gbit for a second of CPU, direct | 2.2 | 2.0 | 2.4 | 2.9 | 1.2 |

TCP on four cores is bound by the processor, and its profile is flat: copies in and out of the kernel 8%, AES 10%, the hop's checksum, mask and tag 10%, and polling about 15%.

## What failed

- **Padding full bundles to one size,** so that they leave in one send: 28bc6e5a, removed by 34067f62. The ingress did 215, 251, 274, 281, 332 and 361, against 226 to 290. By the sizes it costs a tenth more bytes, which neither end's meter counts.
- **No polling.** A sealed CUBIC flow then took 2.9 to 3.1 Gbit from a second of CPU, against 2.1 to 2.4, but fell from 6.4-7.5 Gbit/s to 5.6-6.1. One polling thread was worse than either.
- **Reads of 128 KiB from the sockets** gained nothing. Reads of 256 KiB on both sides gained about what the runs differ by, and a game would wait behind them.
- **Three ways to write the checksum** that the compiler did not put in vectors. It does so only while the sums are behind a reference.
- **Profiles on a hub that was slowed by busy neighbours,** to need fewer cores. It lost most packets, and showed only that.

Not tried: io_uring for the device, and routing a frame's segments as one.
