# A benchmark of a gateway's real load

**Problem.** The headline was 1.5 million packets a second, from a star of eight neighbours whose bundles were full, on a relay with
eight cores. Its load counted packets and did not check them. [The manual](figures-before-0.5.0.md#forwarding-speed) has the new method.

## What was tried

- **A fixed window for a search of rates.** A search takes many runs for one figure, and a receive buffer of 32 MiB hides a short overload.
  The window keeps a queue of some milliseconds at the hub, so bundles are as full as they can get. It is a top rate, not a working one.
- **Nebula's own relaying** does not open packets, but takes a tunnel for each pair of edges. With 64 edges on a loaded machine, 6% of
  4,000 packets a second were still lost after 15 s. Its hub now routes. Its relayed TCP had 0.9 Gbit/s the other way, on another machine.
- **The added delay** is timed on the wire, where pings go to the hub and come back. Pinging between loaded edges failed, as a ping shared
  its frame with other packets. With two quiet edges it worked for every system, until the last run, where it gave no figure for this tree.
- **That pairing was wrong for Neap.** It took the frames of the commonest size for the pings. But a packet with a stamp can be 16 bytes longer:
  in one capture 1,980 pings went in at 1,370 bytes and 20 at 1,386, and all 2,000 came out at 1,386. Unequal counts gave no figure, and equal ones could
  pair a ping with its neighbour, a millisecond away. So no earlier added delay of this tree can be trusted, those in [the threads' entry](a-thread-for-each-queue.md) included.
  The timed packets now climb through 15 sizes, 48 bytes apart, and there is a figure only if every one is found on both sides.
- **The checker** was seen to fail once: it refused the load's own bursts, which had been sent without `UDP_SEGMENT`.
- Three of six early runs stopped because one of 300 edges had no route to another yet. The load now waits for its routes.

## Every run

Thousands a second, as relay, ingress and egress. The VM's cores waited for their host for 23 to 319 s in runs of 61 to 110 s, and longest
in the second and third rounds with 300 neighbours. Each figure is of one second, so a difference under a third means little.

| hub | system | round 1 | round 2 | round 3 |
|---|---|---|---|---|
| 64, one core, IPv4 | Neap | 141, 204, 153 | 215, 212, 122 | 275, 264, 163 |
| | 6485eab | 102, 180, 140 | 81, 172, 146 | 147, 204, 160 |
| | wireguard-go | 30, 65, 33 | 29, 99, 57 | 30, 53, 29 |
| | Nebula | 33, 84, 66 | 42, 95, 82 | 36, 82, 68 |
| | kernel | 590 | 502 | 378 |
| 300, one core, IPv6 | Neap | 85, 129, 105 | 50, 60, 56 | 61, 88, 70 |
| | 6485eab | 84, 119, 113 | 52, 71, 70 | 49, 98, 78 |
| 300, four cores, IPv4 | Neap | 362, 368, 373 | 436, 308, 318 | 200, 252, 285 |
| | 6485eab | 226, 224, 360 | 129, 150, 291 | 230, 206, 385 |

| BBR and CUBIC in Gbit/s, and one UDP flow | round 1 | round 2 | round 3 |
|---|---|---|---|
| Neap | 6.2, 9.9, 233 | 6.8, 10.9, 262 | 6.4, 8.2, 278 |
| 6485eab | 6.0, 7.1, 279 | 5.7, 9.7, 264 | 7.1, 8.6, 272 |
| wireguard-go | 2.8, 3.3, 344 | 2.5, 2.6, 254 | 2.9, 3.3, 352 |
| Nebula | 0.57, 0.49, 85 | 0.70, 0.61, 96 | 0.61, 0.42, 92 |

**Not run.** Five of the eight hubs, so the fall from 215 to 61 is not parted between IPv6 and the number of neighbours. Nor the cases
`steady`, `paced` and `detour`. At 15cc5a1 a steady million took 2.4 cores encrypted and 6.95 over interfaces, against an aim of 4.6.
Paced TCP had 9.6 Gbit/s of 11, and detoured TCP 11.6.
