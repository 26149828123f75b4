# Fewer cores for the same packets

**Problem.** Edge hosts sell their cores. A relay was to forward a million packets a second of 60 to 300 bytes on a third fewer cores than
723cb1e, encrypted or not. Games beside a BBR flow were to wait 0.45 ms again, and that flow was to be twice as fast as through the better rival.

## The first five changes

| commit | change | why |
|---|---|---|
| 2fb4285 | The benchmark's `steady` case. | The cores at the best rate cannot be compared between builds, as the rates differ. |
| 7747386 | One batch is filled from several receive queues, and a short batch counts for little toward another thread. | Threads that took each packet as it came were always busy. So the pool added more, and each made the batches shorter still. |
| ad36d31 | Unencrypted packets of mixed sizes leave in pairs. | A GSO message may end in one shorter datagram. |
| b0bb584 | A datagram names its source, where the interface has only one link-local address. | The kernel's search for it was 8% of a relay's work. |
| da16ad1 | Prefixes are looked up in hash tables. | An egress with more sources than it remembers searched a trie for each packet. |

The figures of each by itself were not kept. These are of all five, from `scripts/bench-forwarding` on 32 idle cores, in three alternating runs:

| | 723cb1e | da16ad1 | f282650 |
|---|---|---|---|
| the relay's cores, encrypted, 60 to 300 bytes | 4.43, 4.37, 3.93 | 4.45, 4.81, 4.49 | |
| unencrypted, 60 to 300 bytes | 7.0 each time, and 3 to 8% lost | 6.26, 6.47, 6.52 | 1.0, and 98% lost |
| unencrypted, 100 bytes | 7.0 each time, and 1% lost | 2.44, 2.79, 3.00 | 1.0, and 1 to 6% lost |
| p99 round trip beside direct BBR, µs | 620, 827, 668 | 789, 771, 826 | |
| direct BBR, Gbit/s | 9.7, 9.0, 8.3 | 8.1, 9.2, 10.0 | |
| relayed | 9.0, 9.5, 7.2 | 7.4, 8.2, 9.2 | |

wireguard-go had 4.7 Gbit/s direct and 3.75 relayed. So only packets of one size had met their aim.

A later profile still had the search for a source. A daemon that starts while the kernel's link-local address is tentative adds one of its own, as in the
benchmark, and the interface then has two. So b0bb584 gains nothing there. That is still so.

## Small packets

The relay's cores for a million packets a second of 60 to 300 bytes. Each row adds to the one before. Bundles on interfaces were
taken out again, so the last row is what remains.

| | encrypted | unencrypted |
|---|---|---|
| da16ad1 | 4.35, 3.59, 4.57 | 6.26, 6.47, 6.52 |
| bundles on interfaces too (b102577) | the same | 2.04, 2.07, 2.09 |
| a batch counts wholly from 500 µs, not 250 (1f46655) | 2.46, 2.65, 2.37 | 1.98, 1.88, 1.79 |
| a lane from 1,024 bytes, not 4,096 (c6ae95b) | 2.17, 2.20, 2.43 | the same |
| threads for surges, which is described below (c70e9e6) | 2.64, 2.58, 2.75 | 2.05, 2.07, 2.08 |
| without bundles on interfaces (4c1510e), and with larger receive buffers | 2.54, 2.42, 2.42 | 6.95, 6.85, 6.98 |

**Unencrypted,** the kernel had 90% of the profile, spread thinly over the path of each datagram. Even perfect pairs cost about 3 µs a packet, so only fewer datagrams
would do. Bundles existed, but 723cb1e drops them on an interface. There were three ways to learn that a peer reads them:

- A flag in the data header's spare byte. One-way traffic would never see it.
- A new kind of control packet. The older release would take each for a malformed one.
- A size probe for no bytes, which the older release answers as it does any, and the newer with one more byte. This was built.

Consent was tied to the epoch, so a peer that went back to the older release was never sent a bundle. One end was swapped between the two releases three times under
40,000 packets a second. The older got no bundles and counted nothing as malformed, and the newer got four or five packets in a datagram. Packets of one size took 1.02 cores.

It was reverted all the same. On an interface each data datagram is promised to carry one packet, and outside tools follow packets by that. I had checked
the older release and our own lab, which had to drop the question, but not that promise. So this aim is missed. Mixed sizes now take every thread there is, 6.95 cores against 6.5
at da16ad1, probably because of the rule for surges. What is left to try is the search for a source, about 8%, and a connected socket for each busy tunnel, which would keep its route.

**Encrypted,** I had expected the sends of unequal bundles to be the cost, and planned to pad them to one size for GSO. The profile showed over a fifth in the scheduler.
With several threads, each had under 4,096 bytes for a link, so all sealed with the main tunnel and slept on its lock. The sleep counted as work, which called for more threads.
Either longer batches or lanes break that circle. Padding was not built.

| also tried | cores, encrypted | why not |
|---|---|---|
| a batch counts wholly from 1,000 µs | 2.34, 2.23, 2.07 | A game's p99 round trip rose from 3.5 ms to 5.6. |
| a load of 0.95 for each thread, in place of longer batches | 2.62 | It would lengthen TCP's queues too. |
| a lane for every batch | 2.00, 2.08, 2.19 | It is little better than from 1,024 bytes, and would take light traffic off the main tunnel. |
| surges counted only for full batches | 2.56, 2.81, 2.71 | No gain. |

## Games beside BBR

BBR sends in surges. The pool followed the load's average over 8 ms, so in each surge a queue built up before another thread came. It now follows a rise within 2 ms and
a fall within 32. The p99 round trip in µs over one hop, as the median and range, and the median Gbit/s for each core:

| ten alternating runs | p99 | for each core |
|---|---|---|
| 1788d2f | 472 (345-648) | 1.55 |
| the average over 8 ms | 868 (727-1,020) | 1.70 |
| a rise within 2 ms and a fall within 32: chosen | 477 (379-712) | 1.49 |
| that, and polling also ends that slowly | 500 (448-649) | 1.50 |
| a fall within 128 ms, for full batches alone | 500 (410-1,040) | 1.42 |
| a rise within 1 ms and a fall within 64, for those alone | 575 (349-1,150) | 1.44 |

| six runs, on another machine | p99 | for each core |
|---|---|---|
| the average over 8 ms, and a load of 0.8 for each thread | 693 (534-829) | 1.62 |
| 0.62 for bulk | 582 (331-761) | 1.38 |
| 0.55 for bulk | 640 (415-755) | 1.18 |
| a rise within 2 ms and a fall within 32 | 438 (401-521) | 1.54 |

My first guess was the load for each thread, and three runs at 0.55 gave 325 to 470 µs. Six more did not bear that out. Nor are three runs enough for the chosen rule, which once gave
513, 721 and 968. It costs bulk traffic up to an eighth more CPU, and small encrypted packets 0.4 of a core.

## Beside earlier versions

`scripts/bench-forwarding` at 15cc5a1, on 32 idle cores: the median and range of three alternating runs. [Performance](figures-before-0.5.0.md#forwarding-speed) has the rivals
from the same runs, and [the roofline](roofline.md#beside-earlier-versions) has the figures of 5db97ac that it gave before. f282650 cannot encrypt.

| encrypted | 15cc5a1 | 723cb1e |
|---|---|---|
| the relay's cores for a million a second, 100 bytes | 1.05 (1.05-1.12) | 4.20 (3.57-4.37) |
| 60 to 300 bytes | 2.42 (2.42-2.54) | 4.33 (3.77-4.37) |
| p99 round trip beside that, ms | 2.1 (2.0-2.6) | 4.4 (3.9-15.4) |
| star, 100 bytes, thousands a second | 1,490 (1,245-1,493) | 1,241 (997-1,242) |
| 60 to 300 bytes | 1,486 (1,246-1,488) | 995 (991-1,240) |
| one BBR flow, Gbit/s, direct | **9.4** (9.1-9.8) | 8.5 (8.2-9.2) |
| relayed | **8.2** (7.7-8.5) | 8.1 (6.9-8.7) |
| one CUBIC flow, Gbit/s, direct | 14.0 (12.8-15.9) | 12.9 (9.6-13.4) |
| relayed | 11.2 (10.4-11.7) | 8.7 (8.5-10.8) |
| p99 round trip when idle, µs, direct | 249 (240-271) | 286 (264-299) |
| relayed | 390 (361-469) | 381 (374-426) |
| p99 round trip beside BBR, µs, direct | 443 (387-468) | 603 (473-713) |
| relayed | 1,050 (883-1,070) | 954 (858-1,180) |

| peers that are interfaces | 15cc5a1 | 723cb1e | f282650 |
|---|---|---|---|
| the relay's cores for a million a second, 100 bytes | 2.91 (2.66-3.00) | 6.95 (6.92-6.97) | 1.01 (1.00-1.02) |
| thousands delivered | 999 | 982 (979-996) | 995 (962-998) |
| p99 round trip beside that, ms | 1.1 (1.1-1.2) | 0.7 (0.6-0.8) | 6.7 (4.9-52) |
| the relay's cores, 60 to 300 bytes | **6.95** (6.85-6.98) | 6.98 (6.98-7.00) | 1.03 (1.03-1.04) |
| thousands delivered | 999 (995-999) | 912 (893-956) | 13 (11-19) |
| one BBR flow, Gbit/s, direct | 9.7 (8.7-11.0) | 10.0 (8.6-10.8) | 6.4 (6.0-6.4) |
| relayed | 9.8 (8.9-10.2) | 8.3 (8.1-8.9) | 6.4 (6.4-6.5) |
| relayed, for each core | 1.8 (1.7-1.9) | 1.7 (1.6-1.7) | 2.7 (2.7-2.8) |
| one CUBIC flow, Gbit/s, direct | 14.8 (9.7-15.2) | 13.3 (13.1-14.6) | 10.0 (9.7-10.3) |
| relayed | 13.5 (12.0-13.7) | 12.0 (8.4-12.4) | 8.9 (8.4-11.1) |
| p99 round trip when idle, µs, relayed | 356 (354-365) | 417 (404-572) | 327 (301-343) |
| p99 round trip beside BBR, µs, direct | 761 (739-782) | 972 (805-1,080) | 2,830 (1,880-2,970) |

BBR has 1.97 and 1.95 times wireguard-go's rate, which is within the runs' spread of the aim but under it. No setting of the pool moved it by more than that spread.
CUBIC passes a third to a half more through the same daemons, so the limit is probably still [BBR's timer](forwarding.md#what-limited-one-flow).
