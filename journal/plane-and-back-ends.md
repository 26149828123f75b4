# The plane apart from its I/O

**Problem.** `Plane` held the sockets and an epoll, a batch wrote to the TUN device and read the clock, and the outbox handled error numbers. No test could make a
plane, and there was no place for a second way to move packets. The core relied on four things that only the socket code gave, and nothing said so.

## The cut

| option | verdict |
|---|---|
| `Plane<B>`, generic in its back end | Not built. The type would spread through the whole node, which sends only control packets. |
| One trait object for everything | Not built. It would put a call through a pointer on each delivered packet and each reading of the clock. |
| The plane pulls packets, by `Backend::receive` | Not built. Threads, shedding and sleeping differ too much between sockets, rings and a test's queue. |
| The back end drives a `Forwarder<B>` on each thread, and the control thread has a `dyn Control` | Chosen. |

AF_XDP would be a third driver. It can hand over frames where they lie, as a `Received` only borrows its bytes, and pass a `Transmit` that it is unsure of to the
sockets' `Output`. It would share their `Control`, since hellos are to go through the kernel.

## The suite

`crates/io/tests/backends` began with seven tests, which run on each back end. Five faults were put into the sockets and six into the memory back end: stamps taken at
reading, `has_read` always true, no word of an overrun, no look at the time before a send, a device that is read after it was left, no wake-up (sockets) and runs
sent backwards (memory). Of the 14 tests 13 failed. The other is that of order on sockets, where no fault of order was put.
An eighth test came with [the threads](a-thread-for-each-queue.md). With the reorder buffer disabled it failed on sockets in 9 runs of 10.

## Headroom

A small packet was copied four times on its way out, and a large one twice. Two designs were weighed.

- **Leave it where it was received, and write the new header in front.** Merged datagrams lie back to back with no room between them, the segments of the host's frames
  are built over each other, and GSO wants a tunnel's datagrams in a row. So on sockets most packets would be copied anyway. Not built.
- **Write it once, to the place that it is sent from, with room for the frame and the seal.** Chosen. That one copy also gives it the data header.

Two copies remain beside it. `boringtun` cannot encrypt in place, so it reads each frame from a small buffer. And the first packet of a bundle moves by three bytes
when a second joins it.

## What it cost

Three alternating runs of each, on six cores of a machine whose other cores were overloaded. The runs differ by more than the builds do.

| | before | parted | with headroom, and the new header |
|---|---|---|---|
| one relayed CUBIC flow, Gbit/s | 5.5, 3.9, 4.6 | 5.7, 4.3, 4.5 | 6.1, 5.1, 4.4 |
| a relay with 64 tunnels on one core, thousands a second | 121, 121, 115 | 118, 121, 117 | 116, 97, 131 |
| one UDP flow into the host, thousands a second | 181, 142, 149 | 181, 165, 141 | 235, 142, 131 |
| the same on an idle machine | 216, 105, 204 | 201, 92, 200 | 175, 172, 210 |
