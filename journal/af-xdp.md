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
