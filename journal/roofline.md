# The roofline of a hop

**Problem.** Games send small packets, and a relay was to forward a million a second. The benchmark showed 220,000, but its four senders were on one ingress,
so it measured that ingress and its egress. A paced tunnel passed 4.6 Gbit/s, and TCP over 2.5 Gbit/s was counted as firm load.

All figures are from idle VMs with 32 cores of an AMD EPYC under Linux 6.18, and single runs unless several are given. The VMs have no cycle counters, so costs are
times. At the 2.45 GHz that they report, a microsecond is 2,450 cycles.

## What each step costs
One thread, warm caches, nobody to wake; the median of 500 samples. A send includes the veth pair and the far kernel's receive path.

| step, in µs | one small packet | a bundle of ten | a frame of 47 to 50 full packets |
|---|---|---|---|
| an empty system call | 0.19 | | |
| read from UDP | 0.77 | 0.79; 0.85 for three | 3.2 |
| open | 0.25 | 0.73 | 37 |
| seal | 0.21 | 0.69 | 36 |
| send UDP | 4.2 | 4.3; 4.45 for three | 7.1 |
| read from TUN | 0.76 | | 3.2 |
| write to TUN, up to the program's socket | 2.1 | | 26 |
| the program's own send and receive | 2.9 and 0.8 | | 5.7 and 3.1 |

| one core, with our own code free | the roofline | measured |
|---|---|---|
| a relay, one packet a datagram | 185,000 a second | 137,000, unencrypted and overloaded |
| a relay, bundles of three in and ten out | 1.1 million | 650,000 to 885,000, overloaded |
| a relay, full bundles in runs of three | 3.1 million | no edge filled them |
| an egress, full bundles | 440,000 | |
| three daemons in a row, TCP | 2.4 Gbit/s | 0.8 to 1.0 |

So a small packet's cost is its datagram, and 78% of that is the send. The cipher is 8%. In the overloaded relay's profile the kernel had 66% of the busy time, the cipher 13%
and all our own code and copies 20%, of which the table of senders was the most, at 2%. For TCP the cipher is three quarters of the roofline and under a third of the real cost. Much of the rest is polling, as
one flow is limited by its round trip and not by CPU. A faster cipher would take another library: `ring` has no AVX-512.

## Small packets
The benchmark is now a star. Eight edge nodes with three cores each send 500 flows apiece to all the others, through a relay with eight cores. Each packet is a system call
of its own. Thousands a second: the best step that lost under 1%, and the most delivered.

| | 100 bytes | 60 to 300 bytes | the relay's cores, at 100 bytes |
|---|---|---|---|
| before | 199, 361 | under 200, 111 | 1.3 |
| eight receive queues alone | 599, 788 | | 3.2 |
| bundles alone | 1,247, 1,417 | | 2.0 |
| both | 1,487, 1,657 | under 100, 101 | 3.9 |
| and threads for dear packets | 1,247, 1,599 | 199, 362 | 4.3 |
| and bundles from 10,000 packets a second, not 40,000 | 1,243, 1,618 | 998, 1,440 | 4.4 |

**Receive queues.** A batch keeps its order with all others that share a neighbour, and from one socket every batch had every neighbour. So all sends took turns. A queue of runs for each
outgoing link would have freed them too, but left one reader, and was not built. The kernel now deals datagrams among eight sockets by interface, or by the link's number in WireGuard's index.
At first each had the old socket's allowance, so one thread could have fallen eight times as far behind and held up our hellos. They now share it. A relay on one core, offered 2 million a second, ended no tunnel.

**Bundles.** GSO already merges packets of one size, but real ones differ. The hard part was what to count.

- Each packet as if it went alone keeps all rates in one unit. But a tunnel's capacity in that unit would vary by up to 1.8 times with the traffic, and a limit learned from bundles would overload it later.
- What crosses the wire keeps the capacity true. Chosen, for the link's meters and the pace. Flows and senders are still counted as if alone, which is the most that they can take on any detour.
  So `neap flows` can add up to more than the link's load, and a full tunnel that sheds small flows frees less than it reckons.
  One that compares their sum with its capacity may also shed more than it must. Neither was tested with detours. Scaling them by the link's own ratio is the likely cure.

Behind a token bucket of 50 Mbit/s, 45,000 packets of 100 bytes a second passed without loss; alone, 31,000 would fit. The capacity was learned as 51.
A link bundles only while it has lanes, so quiet tunnels keep their small packets small. A relay with many links, each under 10,000 packets a second, still pays for each packet.

**Threads.** Mixed sizes lost packets at 200,000 a second with seven cores idle. I had expected the single sends, but the pool counted a packet as 5 µs at the most, and these took 10. Lifting that for
threads that have their core took unencrypted mixed packets from 99 to 793. It also counted the acknowledgements of TCP, which got more threads and less speed. So only batches of eight count, and the load for a thread went from 0.75 to 0.8.

**What is left** is the edges: at the top it is they that drop, while the relay drops nothing and has half its cores spare. An egress writes one neighbour's packets to the TUN device on one thread at a time.

Threads that poll take each packet as it comes, which is dear. `first-working`, with one thread and so long batches, relays 800,000 to 1,000,000 unencrypted packets of one size on one core. Today that takes seven.

### What failed
- A lane for every batch, however small, to end the contention for the main tunnel: 999 against 1,487, on 5.9 cores. The relay's batches shrank, and the edges got emptier bundles.
- Not reading a source while one of its batches waits for its turn: no gain for small packets, and a paced tunnel fell from 11 to 7.8 Gbit/s.
- A load of 0.5 for each thread: relayed BBR 7.6 to 8.0 against 7.8 to 9.7. With 0.9 it was 7.0 to 8.5, at a sixth less CPU.

## A paced tunnel
Eight CUBIC flows under a pace that was forced on a free line, in Gbit/s of TCP.

| | a pace of 16 | a pace of 10.8, which binds |
|---|---|---|
| one thread queues, seals and sends (an earlier figure) | 4.6 | |
| releases are sealed side by side, and turns are long | 5.4 to 6.9 | |
| and buffers are exchanged, not copied under the lock | 11.1 to 11.8 | 9.54 to 9.58; games' p99 0.9 to 1.3 ms |
| that, with turns of one packet | | 5.1; games' p99 8 ms |

Sealing in parallel was my whole plan, and gained little. One flow did reach 11.4, which showed that threads were sleeping on the queue's lock. Turns of one packet interleave the flows, so the far host gets a write for each.

A link that is only watched now has its packets counted and never held. So the rule that skipped the queue above 2.5 Gbit/s is gone, and TCP is bulk at any speed.

With the pace switched between none, watched and three rates every 30 ms, 9 million packets were offered in six flows, encrypted and not, and all that arrived were in order. Behind the kernel's token bucket, on a busy machine, 3 packets in some 6 million
came late, and none with the kernel alone in a like number. The bucket's timer can hand packets to another core, but that was not shown to be the cause.

The capacity is another matter. Behind a bucket of 6 or 9 Gbit/s it was learned. At 10 and 11 it was not within 10 s, and with a `bandwidth` hint probes raised the pace to 11.7 to 13, above the line. Games then wait 2 to 11 ms.

## What had become slower since 1788d2f
**Relayed BBR.** Twelve runs each, in turn, had medians of 8.79 at 1788d2f, 8.41 at f3cb91f and 8.84 with these changes, with a deviation of 0.6. So the gap is gone, but its cause is not proved. Against the cipher's share of
a profile, no function of f3cb91f stood out, so it is not the work for each packet. The flow queue that held a surge's packets is the suspect.

**The idle round trip.** Runs in turn differ by 100 µs for no reason of ours. So the builds ran at the same time, on five cores each, 48 times 2,000 pings on the direct path. Medians, in µs:

| | p50 | p99 |
|---|---|---|
| 1788d2f | 128 | 220 |
| now | 134 | 243 |
| without the tables of flows and senders | 138 | 243 |
| without the local address and class of each datagram | 137 | 241 |
| without the look at `schedstat` every 10 ms | 134 | 236 |
| without all three | 133 | 234 |

The gap is 23 µs and not 100. The look explains a third at the most, and the rest was not found.

Beside a direct BBR flow the p99 is 0.7 to 0.9 ms, against 0.43 at 1788d2f and 0.52 at f43cd03. That was seen too late to be looked into.

## Beside earlier versions

`scripts/bench-forwarding` at 5db97ac, on 32 cores under Linux 6.18: the median and range of three alternating runs. The star's rate rises in steps of 1.5 s, up to 250,000 apart.

| encrypted | Neap | 1788d2f | wireguard-go | Nebula |
|---|---|---|---|---|
| star, 100 bytes, thousands a second | 1,241 (997-1,487) | 299 (299-299) | 50 (50-50) | 149 (149-199) |
| the most delivered, with loss | 1,614 (1,399-1,675) | 389 (344-392) | 61 (61-65) | 235 (235-276) |
| star, 60 to 300 bytes | 1,242 (998-1,247) | 50 (50-99) | 50 (25-50) | 299 (149-299) |
| the most delivered, with loss | 1,557 (1,462-1,600) | 106 (100-111) | 64 (59-64) | 475 (224-479) |
| one BBR flow, Gbit/s, direct | 9.7 (7.2-10.3) | 10.4 (9.3-11.4) | 4.9 (4.8-5.3) | 1.1 |
| relayed | **8.3** (6.7-9.8) | 8.3 (8.1-8.5) | 4.4 (4.3-4.5) | 0.9 |
| one CUBIC flow, Gbit/s, direct | 13.8 (12.7-14.6) | 13.7 (13.6-15.3) | 5.4 (5.3-5.6) | 1.1 |
| relayed | 11.2 (9.9-11.6) | 10.0 (7.9-10.8) | 4.7 (4.4-4.7) | 1.0 |
| detoured, Gbit/s | 11.1 (8.3-11.7) | 10.5 (9.8-10.7) | 4.8 (4.7-4.9) | 1.0 |
| paced, Gbit/s | 9.8 (9.6-9.8) | 3.2 in the one run that paced | | |
| p99 round trip when idle, µs, direct | 255 (233-278) | 229 (191-229) | 546 (538-546) | 398 (373-436) |
| relayed | 358 (349-413) | 353 (348-370) | 841 (830-857) | 550 (546-586) |
| p99 round trip beside BBR, µs, direct | **724** (701-885) | 426 (423-431) | 3,550 | 8,050 |
| relayed | 1,100 (1,090-1,470) | 1,150 (1,120-1,490) | 6,030 | 9,160 |

The aims are a million small packets and four times the better rival's, twice its TCP, and 9 Gbit/s paced. BBR falls just short, at 1.98 times direct and 1.9 relayed. The star's limit is its edges: the relay uses about half its cores.
In the paced case the pace drifted to 11.7 to 12.1, above the line, so games waited 2 to 4 ms. Under a forced pace of 10.8, TCP had 9.6 Gbit/s and they waited 1 ms.

| peers that are interfaces (`neap-plain`) | Neap | 1788d2f | `first-working` |
|---|---|---|---|
| star, 100 bytes, thousands a second | 993 (992-999) | 299 (299-299) | 799 (799-998) |
| the relay's cores for that | **6.9** | 2.0 | 1.0 |
| one BBR flow, Gbit/s, direct | 10.8 (9.3-11.0) | 10.6 (9.9-10.6) | 6.2 (5.4-6.5) |
| relayed | 9.8 (8.6-10.6) | 9.9 (8.9-10.7) | 6.4 (5.5-6.7) |
| one CUBIC flow, Gbit/s, direct | 15.2 (14.2-15.6) | 12.8 (10.5-14.9) | 8.9 (8.6-9.2) |
| relayed | 11.2 (9.5-12.4) | 12.5 (8.4-13.1) | 8.3 (7.4-10.5) |
| p99 round trip when idle, µs, relayed | 352 (343-451) | 392 (381-397) | 331 (313-344) |
| beside BBR | 1,110 (837-1,190) | 1,030 (868-1,140) | 2,320 (1,970-2,680) |
