# A thread for each receive queue

**Problem.** With 64 to 300 tunnels a relay passed about 100,000 small packets a second on one core. The kernel had 59% of that core, spread thinly over each datagram's
way, and the cipher 5%. So only fewer datagrams could gain much. With several threads, every read met at one epoll and one reorder buffer, and an ingress's sends all took turns.

Unless it says otherwise, a table has three alternating runs on an idle VM with 32 cores, over veth. No real card was tested.

## Each change by itself

Each row adds to the one before. All are with ChaCha20, in thousands a second. The relay and the ingress have 64 real neighbours. The relay has one core, which also
runs its card's receive path, and is offered 300,000. The ingress has eight, and is offered 900,000. These two rigs read the daemon's counters, and check no packet.

| | relay, uneven load | even load | ingress | one relayed CUBIC flow, Gbit/s |
|---|---|---|---|---|
| 6485eab | 99, 81, 107 | 88, 95, 119 | | 10.1, 10.0, 11.9 |
| [the plane apart, with headroom](plane-and-back-ends.md), and classes | 104, 110, 90 | 108, 88, 99 | | 10.5, 8.5, 10.6 |
| a thread and a lock for each queue | 104, 126, 117 | 110, 137, 117 | | 8.4, 10.5, 8.7 |
| 128 datagrams a read, in slots that do not share cache sets | 115, 138, 147 | 137, 149, 152 | | 9.7, 10.4, 10.8 |
| a busy node bundles on all tunnels | 188, 203, 236 | 205, 167, 166 | 287, 296, 251 | 9.7, 8.9, 10.2 |
| the host's packets are dealt by destination | | | 552, 651, 567 | |

On one core the third row gains only because a thread that is behind now gathers all its queues into one batch.

**The shared locks were not the limit that I took them for.** A star of eight interfaces, offered 1.5 million, delivered 976, 948 and 919 on seven cores before,
755, 995 and 867 with a lock for each queue, and 981, 990 and 824 with all four changes. An encrypted million took 2.6, 2.5 and 2.4 cores before, and 2.2, 2.1 and 2.7 after.
One UDP flow had 158, 211 and 221 before, 173, 137 and 146 in the third row, and 201, 210 and 217 in the fourth.

Checksums were 7% of the time at each end of a TCP flow. For 1,300 bytes, a sum that waits for each carry takes 94 ns, one of 32-bit words 63, and one of whole words
and their high halves 29. The last was chosen. Its gain in a daemon was not measured by itself.

## Why a thread may read another's queue

Strict ownership was not built. It would hold one flow to one core, leave three threads with uneven shares of eight queues, and stop a queue whenever its thread lost
its core. So a thread reads another's queue when its own have nothing, and a full read still frees its queue for the next thread.

Threads still share the counters, a lock that is read once for each batch, and each outgoing tunnel's socket, nonce and pace.

An idle daemon costs what it did. Three of them, side by side with three of the build before, had 11 threads and 41 descriptors each. Their forwarding threads woke
253 to 257 times in 15 s in both builds, for 13.3 to 15.3 ms against 13.9 to 16.1.

## Why the TUN device has one queue

A device with several was tried by itself, outside the daemon, and broke three promises:

- **Going back.** The device outlives the daemon, and its kind is fixed when it is made. 6485eab does not start on a persistent device with several queues: "Invalid argument".
- **Restarts lose nothing.** A keeper hands over one descriptor. Detaching three queues of four threw away 82 of the 100 packets in the device.
- **A flow stays in order.** The kernel hashes a fragment without its ports, so 68 flows of 100 were in two queues once they sent a large datagram.

For writing it gains nothing. Three threads handed the host 725, 764 and 744 thousand datagrams a second through three queues, and 670, 760 and 758 through one.
For reading, its use is that threads can send side by side. Dealing each read into parts by destination does that too, and keeps a tunnel's packets together. Reads still
take turns, which by their cost of 0.76 µs bounds an ingress at about 1.3 million packets a second.

An ingress was restarted five times under each of two loads, four of them to or from 6485eab. The device kept its index, and no packet was out of order. At 5,000 packets a second none was lost.
At 120,000, one restart from 6485eab lost 98 of 355,000. The device's queue holds 17 ms of that load, but that was not shown to be the cause.

## With AES, beside 6485eab

The relay's rows are from the hub of `scripts/bench-forwarding`, for 2 s. It checks every packet, and none was lost or out of order.

| | 6485eab | now | ratio of medians | aim |
|---|---|---|---|---|
| relay on one core, 64 tunnels, thousands a second | 99, 130, 129 | 228, 268, 264 | 2.05 | 1.4 |
| 300 tunnels | 71, 93, 87 | 119, 129, 111 | **1.37** | 1.4 |
| on four cores, 64 tunnels | | 602, 648, 606 | | |
| p99 added delay at half its own top rate, µs, 64 tunnels | 504, 418, 444 | **1,266, 1,328, 1,631** | | 500 |
| 300 tunnels | 2,530, 2,566, 2,235 | **3,068, 1,739, 3,204** | | 500 |
| on four cores | | **3,811, 3,394, 3,690** | | 500 |
| one relayed CUBIC flow, Gbit/s | 10.1, 10.6, 8.4 | 8.7, 12.3, 10.7 | **1.06** | 1.35 |
| the three daemons' cores for it | 12.6, 12.7, 12.0 | 8.6, 10.3, 8.8 | 0.70 | |
| one relayed BBR flow, Gbit/s | 8.2, 8.8, 8.0 | 10.4, 10.1, 9.8 | **1.23** | 1.35 |
| one UDP flow into the host, thousands a second | 230, 218, 209 | 226, 222, 186 | **1.02** | 1.8 |
| the same with `rps_cpus` set | | 329, 337, 329 | **1.51** | 1.8 |

On four cores the edges used 15.6 of their 17 cores and the hub 3.4, so that may be the rig's limit.

**The delay.** Bundles fill only when packets have waited. So half of the new top rate is the whole of the old one, and the core is already full there. The median is 340 to 460 µs.
Only a cheaper datagram will cure that, as by AF_XDP. On four cores the median is 180 µs, and the p99 is about one slice of the scheduler. My guess is that the
card's receive threads wait behind ours, which poll on the same cores.

| tried for the delay | p99, µs | |
|---|---|---|
| a slice of 100 µs for the forwarding thread, on one core | 1,562, 1,570, 1,178 | No gain. |
| another thread from batches of 100 µs, not 500, on four cores | 2,808, 3,403, 2,685 | The median rose to 274, and the top rate fell to 578, 608 and 546. |
| yielding the core after every turn that was not full | | Tried only on a busy machine, whose noise hid any effect. |

**One TCP flow** now needs fewer cores, but is little faster. The likely limit is a step that must keep its order: the relay's send, or the write to the far host. Where cores
are short it gains more: on six cores of a busy machine, CUBIC had 4.8, 7.8 and 6.3 against 4.8, 3.9 and 4.2.

**One UDP flow** is limited by the write to the device, which runs the host's whole receive path and wakes the program. These are of a loop that only writes, in thousands a second:

| | | why not |
|---|---|---|
| a write for each datagram | 311, 279, 304 | |
| a merged frame, which an `ifb` device splits before the firewall | 346, 392, 402 | It needs a second device, and whoever deleted the filter would blind the firewall. |
| RPS to a second core | 597, 647, 734 | See below. |

RPS is left to the operator. It needs a writable `/sys` of the right namespace and a core that is known to be free. Its backlog also drops all flows alike when it is full, unseen by the
senders' pacing. To make it automatic, `TUNSETSNDBUF` could give back-pressure, and would show when the backlog is empty and RPS can end without reordering. That was not built.
