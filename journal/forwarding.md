# The forwarding threads

## Who does what

- A queue and a thread for each flow or peer. One flow then has one core. Not built.
- A pipeline of stages. Every packet pays a wake-up for each stage, even when the node is idle. Not built.
- Any thread takes a batch, does all the work, and hands it in to be sent in the order of reading. Chosen. With little
  load this is one thread and one wake-up a packet. Helpers are started by full batches, and end after 10 s without any.

The TUN library splits and joins offloaded frames inside its reads and writes, which must take turns. That work moved
into the packet crate, so that only the system calls do.

One TCP flow, direct, in Gbit/s, three runs of 2 s each. The VM's cores were often kept waiting by its host:

| variant | runs |
|---|---|
| up to eight threads, as built | 2.4, 4.2, 5.1 |
| one thread | 3.0, 2.9, 3.6 |
| up to four | 6.3, 1.8, 5.4 |
| helpers linger for 200 µs, not 30 | 4.6, 2.0, 5.0 |
| batches of 250 packets, not 96 | 3.7, 2.1, 4.6 |
| batches of 40 | 4.1, 3.1, 5.7 |
| wireguard-go | 1.2, 2.5, 2.2 |

That separates none of the variants. It also flatters Neap: on a calm host wireguard-go came much closer.

The guess that the cipher is the limit was wrong. In a profile of the forwarding threads, on a busy machine, it was
27%, and nothing else passed 7%. On the calm host the two ends together used only about three cores.

Nor is it the number of threads. On a busy machine, two runs each, one flow reached 5.3 and 4.6 Gbit/s on 3.6 cores as
built; 5.3 and 4.6 on 7 cores with helpers called at once and lingering for 500 µs; and 4.6 and 4.8 on 11 cores with small
batches as well. So the limit is a step that takes turns: the read, the send, the write to the TUN device, or the
sender's own TCP, which reached only 12 Gbit/s with no tunnel. Which of them has not been found.

## Why 500 idle tunnels are dear

Two idle daemons on parallel veth pairs, one run of 5 s each: 0.3% of a core and 6.6 MiB with 15 tunnels, and 20% and
8.9 MiB with 500. Of those 20%, 79% was in `sendto`, and 50% in the kernel's IPv6 route lookup. Every tunnel adds an
equal `fe80::/64` route, and the same local address, and the kernel walks these lists for each hello that it sends or
receives. So the cost grows with the square of the number of interfaces. A connected socket for each tunnel would
spare the sender's walk, and an address of its own for each interface the receiver's. Neither is built. Encrypted peers have no interface.

## Tunnels that drop large packets

Telling senders to use smaller packets cannot work: the overlay's MTU may not go under 1,280, and control packets are
hit too. The kernel's fragments are what such paths tend to drop. So datagrams are cut into pieces of our own. Only tunnels
that send large datagrams are probed, so an idle one pays nothing.
