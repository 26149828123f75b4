# A slow node must not blame its neighbours

The control thread judges silence by the clock, but hears of packets only through the forwarding thread. Two things
can make a healthy neighbour look silent: the forwarding thread does not run, or the socket overflows.
All runs here are release builds over veth, on a shared 32-core VM.

## The forwarding thread stalls

Options:

- Let the control thread read the socket itself. It cannot if the other thread stopped with a batch in hand, and a
  node that sends hellos but forwards nothing is a black hole. Not built.
- Give control packets a socket of their own. That loses their order among the data, on which the exact counts of
  loss and capacity rest. Not built.
- Hold a due `advance` back until everything that arrived before its deadline has been read. The core then sees a late
  call, which it already forgives. Waiting for "before the deadline" rather than for an empty socket means that a
  socket which never empties holds nothing up. Chosen.

The forwarding thread alone of the middle of three nodes was frozen with `ptrace`, three times for each length,
under 200 pings a second. Each cell: neighbours that the frozen node declared silent / times that it was declared so.

| frozen for | without the hold | with it |
|---|---|---|
| 100 ms | 0 / 0 | 0 / 0 |
| 150 ms | 0 / 0 | 0 / 0 |
| 400 ms | 6 / 0 | 0 / 6 |
| 1,000 ms | 12 / 0 | 0 / 6 |

The tunnels go down either way, but with the hold the blame lands on the node that stopped.

## The socket overflows

Four neighbours flooded a relay with 100-byte packets for 6 s, while its forwarding thread shared a core with three
busy loops. Three runs of each, alternately:

| policy | false downs, by the relay + of it | relayed, millions | datagrams lost to a full socket, thousands | mean round trip of a ping to it, ms |
|---|---|---|---|---|
| none | 0, 6, 10 | 2.6, 3.8, 1.9 | 1,229, 539, 449 | 35, 17, 65 |
| read data and drop it, above 3/4 full | 0, 0, 0 | 1.7, 1.6, 0.8 | 559, 829, 233 | 9, 6, 12 |
| a socket filter drops data from 1/2 full down to 1/8 | 0, 0, 0 | 3.6, 4.2, 3.9 | 6, 4, 13 | 11, 10, 8 |

Dropping in user space was the first design, on the guess that reading is far cheaper than forwarding. It is not
cheap enough: the thread spent its time on packets that it threw away, and relayed half as much as with no policy. The
filter costs the thread nothing. What it drops also shows at the neighbours as loss on the tunnel, which is true of the path.

It is no fair queue: the pings, which are data, lost 53 to 57% with the filter, and 30 to 51% with no policy.
