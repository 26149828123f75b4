# AF_XDP and polling

**Problem.** With 64 to 300 tunnels bundles hardly fill, and the kernel's way of each datagram took [59% of a relay's core](a-thread-for-each-queue.md). Only veth was tested, and no real card.

## Libraries

| crate | why not |
|---|---|
| `xdp` 0.8 | The nearest, and its source was read. It wakes the kernel only when it has just queued a frame, and hides how many wait, so what a full card left behind could be neither sent nor checked for its time. A frame cannot be looked at and left in the ring. Its rings are `unsafe` to call all the same, and it loads no program. |
| `xsk-rs` 0.11 | It builds libxdp from C. |
| `xdpilone` 1.3 | Its licence is the EUPL. |
| `aya` | It loads object files, which take clang or nightly Rust to make. |

So `sys/src/xdp` has the rings, and the program as instructions.

## Decisions

- **Rings beside the sockets, for each tunnel.** The program takes only the addresses and ports of tunnels that are up and busy, so strangers and forwarded traffic still meet the firewall. A tunnel
  leaves by the deletion of its entry, and the program stays, as detaching it resets some cards.
- **Netlink is not enough.** A route says nothing of NAT, IPsec, or a firewall rule that changes the mark. Asking conntrack and xfrm would have covered two of those. A transmit timestamp covers all: the kernel
  hands back the frame that it made, and that must be what the routes foretold. It also gives the hop limit and the flow label. `netlink-packet-route` 1.0 writes a route's ports in the wrong byte order, which `strace` showed.
- **Hellos would overtake data,** and they carry its count. So the program stamps each frame, a socket hands a steered tunnel's messages to that tunnel's ring, and the two are merged by time. Making each hello
  wait for all rings was not built: 300 tunnels would stop every thread thousands of times a second.
- **Copy mode only.** Zero-copy could not be tested, and its driver may take a frame after its table has expired.
- **The driver's mode only.** In the generic one, a virtual device would show a neighbour's run of datagrams as one.
- **Sending is tested by size probes,** which 0.3.0 answers. **Receiving is audited:** the program counts what it takes, and some of that must turn out to be the neighbour's.

## What went wrong on the way

| | seen | cure |
|---|---|---|
| A process that ends closes its rings one by one | With eight queues it took 0.3 to 0.6 s longer to go. A sole relay's restart lost 6 to 13% of five seconds, against 0.7 to 1.0% on sockets. | The rings are closed side by side before the stop begins: 0.5 to 1.1%. |
| Threads overflowed a ring, I think while the one that flushed it had lost its core | 382 drops in 3 s of TCP | From 512 frames on they wait for it. |
| Bulk is slower by frames | One TCP flow had 1.6 Gbit/s against 3.2, on a busy machine. | A tunnel whose runs are long sends by its socket: 2.1. On veth the program also ends the neighbour's GSO. |
| The supervisor counted a card's queues every second, which takes the routing lock | In one test of nine, beside others that made namespaces, a failed ring was not reported within 10 s. That this was the cause is a guess. | It counts once a minute, and `status` says when the supervisor is held up. |
| Bug 670: a probe is tiny and has no TOS | A ring that lost only large frames, or three in ten, was never left. One passed by a rule that cleared the DSCP, and lost all marked packets. | Each TOS in use is sampled too. Loss of 3% for 3 s has the tunnel try its socket, and return if the loss goes on. Both rings were then left in under 3 s, and no marked packet was lost. |
| The audit asked only that some data arrive | With nearly all datagrams damaged, the ring stayed. | It asks for half. |
| Bug 671: only real data can test receiving | Each retry of a broken ring was dark for 2.9 s. | It is audited every 100 ms, with no patience after a failure: 1.1 s at first, then 0.2 s. |
| Bug 672 | A program stayed attached though it could have no ring. | It is detached. |
| Bug 674: unread and stale data counted as missing | A starved hub blamed its ring on 118 tunnels of 200. | Stale data counts as arrived, and nothing is missing while forwarding is behind. |

Those bugs were found by a model that had not written the code. After the last, three restarts of 200 neighbours on eight crowded cores blamed no ring. They lost 36, 23 and 9% of
six seconds, and on sockets 6, 12 and 16%. The machine's load varied too much to say whether that differs.

**Not run:** IPsec and VLANs, which this kernel lacks, NAT at the host, an older kernel, and the rings under systemd or as another user than root. The drop-in was only read by `systemd-analyze`.

## Every run

These are alternating runs of 2 s of `scripts/bench-forwarding`, on a VM with 32 cores that ran nothing else. Rates are in thousands a second, over IPv4.

| one core | kernel | 6485eab | sockets | `"send"` | `"both"` |
|---|---|---|---|---|---|
| relay, 64 tunnels | 550, 531, 571 | 125, 119, 124 | 226, 217, 252 | 279, 301, 287 | 439, 435, 419 |
| the same over IPv6 | 501 | 143 | | | 341 |
| relay, 300 tunnels | 582, 482, 584 | 80, 88, 95 | 116, 128, 118 | | 182, 245, 235 |
| ingress, 64 | | 175, 175, 189 | 227, 185, 230 | 301, 332, 333 | 300, 313, 335 |
| egress, 64 | | 138, 148, 153 | 140, 146, 147 | 136, 138, 143 | 156, 176, 179 |
| added delay at half rate, 64, median, µs | 62, 60, 57 | 208, 169, 126 | 430, 339, 472 | 247, 320, 247 | 188, 188, 181 |
| p99 | 132, 121, 118 | 1,515, 1,430, 706 | 1,317, 1,513, 1,586 | 1,803, 1,802, 1,452 | 1,407, 1,318, 1,241 |
| p99 with 300 | 111, 121, 112 | 3,710, 3,262, 2,905 | 6,361, 7,119, 5,400 | | 6,622, 5,159, 7,997 |

None was lost. With 300 tunnels on the rings, 1, 2 and 0 packets came out of order. I guess that a tunnel changed its way, but did not show it.
A first run on a disturbed VM had 303 and 238 for `"both"`, 172 and 89 for sockets, and 157 for `"send"` with 64.

| 64 tunnels | rate | busy cores of the hub | of the edges | p99 added delay, µs |
|---|---|---|---|---|
| four cores, sockets | 552, 577, 524 | 3.4 | 15.4 of 17 | 4,843, 3,663, 4,440 |
| yielding after each short turn | 561, 493, 521 | 3.4 | 15.5 | 3,056, 2,664, 3,747 |
| `"both"` | 740, 706, 739 | 2.8 | 16.2 | 4,515, 2,153, 2,150 |
| `"both"`, yielding | 707, 715, 722 | 2.6 | 16.2 | 960, 818, 699 |
| ten cores, sockets | 468, 587, 462 | 4.3 | 13.6 of 14 | 3,799, 4,307, 4,142 |
| `"both"`, without yielding | 490, 473, 503 | 2.6 | 13.6 | 1,362, 2,140, 2,364 |

With several cores the rig is the limit: its edges and its load are full, and each core that the hub gets is taken from them. One earlier run on four cores lost 0.02%.
Yielding is kept for the fast path only. Beside a busy program each yield may cost a slice, and that was not measured.

| three nodes in a row | kernel | 6485eab | sockets | `busy_poll` at the middle one |
|---|---|---|---|---|
| one UDP flow | 604, 614, 613, merged | 319, 276, 293 | 276, 311, 269 | 292, 258, 277 |
| BBR, Gbit/s | 12.4, 13.9, 12.1 | 7.7, 8.6, 8.4 | 9.1, 9.6, 10.4 | 9.9, 9.3, 10.3 |
| CUBIC | 27.6, 38.8, 25.4 | 12.2, 12.7, 7.6 | 12.9, 13.5, 13.4 | 8.5, 13.5, 14.5 |
| idle round trip, median, µs | 11, 9, 9 | 215, 224, 212 | 240, 229, 247 | 205, 211, 229 |

The only wireguard-go there was Debian's of 2022, which has no offloads. Its 0.8 and 0.5 Gbit/s are no fair comparison.

| | aim | ratio of medians |
|---|---|---|
| AF_XDP relay to 6485eab, 64 and 300 tunnels | 4 | **3.5, 2.7** |
| to the kernel | 75% | 79%, **40%** |
| on up to ten cores, millions | 5 | **0.7**, the rig's limit |
| sockets to 6485eab | 1.4 | 1.8, **1.34** |
| AF_XDP ingress and egress to sockets | 1.6 | **1.38, 1.21** |
| one UDP flow to 6485eab | 1.8 | **0.94** |
| BBR and CUBIC to 6485eab | 1.35 | **1.14, 1.10** |
| p99 added delay, µs | 500 | **818** at best |

## What is left

| share of the hub's one core, in the first run | the card's receive path | forwarding, in the kernel | in Neap | control thread |
|---|---|---|---|---|
| relay, 64 tunnels | 41% | 14% | 31% | 2% |
| relay, 300 | 32% | 16% | 30% | 10% |
| ingress | 1% | 59% | 28% | 2% |
| egress | 16% | 57% | 11% | 4% |

- A relay's largest part is veth's: it copies each of the sender's buffers for the program, and frees it. A real card does neither, so measure on one next.
- In Neap no function has over 5%: the table of senders has 4.7%, and the cipher's own loops 3.5%. Checksums had 3%, so they now fold once, and the map of counters has a cheaper hash. Neither gain was measured by itself.
- Ingress, egress and one UDP flow are bound by a system call for each packet at the TUN device, which rings on the card cannot help. The next step there is a veth pair with rings of its own in place of the device.
