# The table of flows and senders

## The problem
Buckets needed one counter for each destination and bucket, and remembered nothing. Detours need more of the forwarding plane:

- the path of each flow's last packet, or a running flow would pass for new and follow the new ones onto another path;
- each flow's rate, good within 0.2 s, and each link's senders, so that a full tunnel knows whom to ask.

Several threads forward at once, even one flow. A node may have 40,000 flows, but 900 nodes with about 45 each must fit one
machine. And whoever sends the traffic chooses how many flows there are.

## What was built
One table, used twice: for flows, and for (link, ingress, destination). A packet adds to two counters and sets a time and a
path. Everything else is done by readers: rates are differences between two earlier readings, and a sweep five times a second
forgets and evicts. A thread gathers successive packets of one flow and writes them at once, as it did for buckets.

Three stores were tried under the same loop: hash a packet, record it as a flow and as a sender, and flush every 64 packets. Flows
send in turn, which is the worst order. Only the last was built in full; the other two have no paths, sweeps or eviction, which flatters them.
Each figure is CPU time in ns for a packet, with 1 thread / 4 threads, the best of three. The machine, an AMD EPYC, was
overloaded by other work, so repeats differed by up to a factor of two.

| store | 1 flow | 100 flows | 40,000 flows | every packet a new flow | memory at 100 and 40,000 flows |
|---|---|---|---|---|---|
| the buckets' counters | 12 / 11 | 18 / 23 | 25 / 14 | 14 / 29 | 0.2 MB at most |
| a flat array of atomics, 8 ways a set | 15 / 13 | 33 / 56 | 159 / 139 | 36 / 113 | 1.2 and 7.8 MB |
| 64 hash maps, each under a lock | 11 / 13 | 46 / 55 | 138 / 184 | 57 / 77 | under 0.2 and 6.1 MB |
| **papaya, a lock-free hash map** | 18 / 22 | 98 / 124 | 133 / 168 | 101 / 251 | under 0.2 and 5.2 MB |
| the same, on a route with detours | 19 / 24 | 101 / 142 | 129 / 152 | 122 / 158 | |

`cargo bench -p neap-packet --bench traffic` repeats the last two rows, in wall time.

- **The flat array** is the fastest with few flows, but each flow touches pages of its own, and a sweep reads all its keys even on an
  idle node. Worse, with room for 73,728 it turned away 1.1 to 1.3% of the packets of 40,000 flows, as sets fill unevenly. Two
  choices and growth in steps would mend both, at the price of a lock-free table of our own.
- **Locks** look good in CPU time only. By the wall clock, four threads on busy cores took 3,070 ns a packet at 40,000 flows, against 330 for
  papaya: a thread that loses its core with a lock in hand stops the rest. A sweep would hold those locks too.
- **papaya** was chosen. It grows from nothing, its limit is an exact count, and we keep no unsafe or lock-free code but counters. A flow's first packet allocates,
  and now and then a forwarding thread frees entries that a sweep removed.

So a packet costs up to 0.1 or 0.15 µs more than with buckets, and 0.01 µs in a run of one flow. A daemon that is sent 50,000 small packets a second
spends about 4 µs on each: 4.3 and 4.4 at 1788d2f for 1 and 100 flows, and 3.8 and 3.9 with the table, which is within the noise. With 40,000 flows
it spent 6.0, a sixth of that in sweeps, and grew from 8.3 to 14.8 MB. Under a flood of new flows it reached 22 MB, and 34 MB in another run.

## A full table
"A flood evicts no heavy flow" is easy: refuse what does not fit. But then a heavy flow that *begins* in a flood is never seen, and
can never be moved. So a full table samples what overflows by its bytes into a reserve, and a sweep evicts the lightest.
With a table of 4,096 and 50,000 new flows a second, a flow of 100 Mbit/s that starts in the flood has its rate within 1% after 0.4 s.

Evicting a flow on a detour would move it, so only flows on the vector are evicted. That also makes "never passes for new" cheap:
all that the table lacks is on the vector, so for 10 s after any overflow it says that of every unknown flow. One time stands in for a
Bloom filter. The price is that no new flow starts on a detour during a flood; running ones are still moved.

## Wrong guesses
- **A sweep is cheap.** I expected 1 or 2 ms for 40,000 flows, on the control thread. It took 22 ms of wall time. Each entry had a lock for its
  earlier readings, and a locked instruction keeps cache misses from overlapping. One lock for all readers, and papaya without its
  `membarrier` calls, left 4 to 7 ms of CPU time; the noise hid what each gains by itself. That is still too long to keep routing waiting, so sweeps have a thread.
  `Meter::flows` costs as much, and remains on the control thread. It is the chosen store's main weakness: an array would scan far faster.
- **The limit can be strict.** The model in the tests found a flow that the core had seen, a sweep then evicted, and the core then moved. It found the
  reserve full, was not remembered, and went back to the vector with the next table. Now a flow on a detour always gets in.
- **The longest recent gap is the usual gap.** Not built: a flow that paused for 5 s, ran at 1 Gbit/s and stopped would stay at that rate for
  seconds. With the mean gap, what a stopped flow is wrongly credited with is one packet.

## Fragments
They were hashed by addresses alone, so a flow that sends both large and small datagrams was two flows, which detours would part.
Now a first fragment leaves its flow in a cache of 512 words, under the datagram's number and under the two hosts. The second key is for
fragments that another thread handles ahead of the first.

## The header
A count of waypoints would have cost a byte, and a second format a second parser. The first byte had seven spare bits, so it is 0x80 plus the
count. No waypoints is then the released format by construction, and a detour's packet is exactly as large as on the last hop of as long a path.

## Addresses and ports

`neap flows` has to name flows, so each entry also keeps its five-tuple: 40 bytes more. The tuple is read once for each run of packets of one flow. `cargo bench --bench traffic`, one run each on a busy machine, so within the noise of about 20 ns:
25 to 23 ns a packet for one flow, 102 to 112 ns for 100 in turn, and 113 to 136 ns for 40,000. Relays still keep only totals for each ingress and destination, since a table of all the flows through a hub would cost every relayed packet a lookup.

See also [load that admission could not see](invisible-load.md).
