# The forwarding threads

[A later entry](a-thread-for-each-queue.md) gives each receive queue a thread.

## Who does what

- A queue and a thread for each flow or peer. One flow then has one core. Not built.
- A pipeline of stages. Every packet pays a wake-up for each stage, even when the node is idle. Not built.
- Any thread takes a batch, does all the work, and hands it in to be sent in the order of reading. Chosen. With little
  load this is one thread and one wake-up a packet.

The TUN library splits and joins offloaded frames inside its reads and writes, which must take turns. That work moved
into the packet crate, so that only the system calls do.

## What limited one flow

It stood at 5.3 Gbit/s, 1.25 times wireguard-go's. The first guess was the cipher, which was 27% of a profile. The second
was some step that takes turns, because runs on a busy machine showed no gain from more threads or from longer lingering.
Those runs were too noisy to show anything: one variant gave 1.8 and 6.3.

Timing each step refuted the second guess too. The busiest, the UDP send, was in use 38% of the time. There were four causes.
Figures are Gbit/s, from single runs of 3 s with BBR on 10 quiet cores unless they say otherwise.

**Sleep.** Seven helpers took turns, each busy a quarter of the time. Waking one on a VM costs about as much as a batch, and
every later batch waits behind it.

| | direct | relayed |
|---|---|---|
| seven helpers that linger for 30 µs | 7.9 | 6.0 |
| none | 3.9 | 2.9 |
| one that lingers for 1 ms | 8.4 | 6.1 |
| two that do | 10.1 | 7.9 |
| as many as the load needs, polling, two runs | 10.4, 10.2 | 7.3, 7.6 |
| the same, without yielding the core when idle | 9.6, 9.7 | 6.2, 6.1 |

So the crew is sized by measured load. On 32 cores, aiming at 50%, 70% and 85% busy gave medians of 8.3, 7.8 and 6.5, at 0.94, 1.40 and
1.52 per core. Later runs had 85% level with 70%, and 75% was chosen. Polling costs about 15% of the rate per core. On 2 cores
it is off, and the rate is as before (3.7 against 3.8); on 4 it is 8.0 against 6.1. Small packets gained nothing, and may have lost a little.

**A frame is two messages.** The host's 51 segments do not fit the 47 of one UDP message. The second message went to another
thread, which slept on the lane's lock, and reached the host as a frame of its own. With CUBIC:

| | direct |
|---|---|
| as it was | 11.7, 10.9 |
| the TUN device's `gso_max_size` cut to 60,000 | 15.4, 15.8 |
| the two messages are read together | 16.7, 13.7 |

The last was chosen, since the kernel splits a forwarded frame that is over the device's limit into single packets.

**A queue that only counts.** One run in eight or so fell to 5.3 for seconds. Lost lane offers and a stuck crew were both
suspected, wrongly. The steps' times showed sealing had moved into the turn: the core was watching the link for bulk traffic, which
sends it through the flow queue. A link over 2.5 Gbit/s now skips that, and 24 runs then gave 12.5 to 14.4 with CUBIC. A real pace
still costs that much: eight flows fell from 12.6 to 4.6 under a pace of 16. The queue would have to grant whole batches, which is not built.

**BBR.** It sends each frame by a timer, and timers are slow on a VM. With no tunnel it reached 14.9, and CUBIC 38. Nothing in the daemon
can lift that, so the benchmark gives both.

At a relay the send is now the step that is full: 84% in use at 9.8 Gbit/s, a fifth of it for acknowledgements, which also waited 160 µs
behind bulk batches. So a batch now passes those with which it shares no neighbour or flow. That was not measured by itself.

These gained nothing on 32 cores, relayed, against a median of 7.2 in six runs: sixteen lanes and batches under way (6.8), and waiting 60 µs for
one's turn so as to send from one's own cache (7.0). Checksums and prefix lookups are 1.5% and 0.8% of the profile, and were left.
Another cipher library, io_uring and NAPI were not tried.

## What a relay adds when idle

Nearly all of it is waking a core, twice. At 1,000 pings a second, in µs, three runs each but for the second row:

| | added to the median | added to p99 | three daemons' CPU per ping |
|---|---|---|---|
| asleep between packets, as built | 100 to 151 | 196 to 221 | 268 to 295 |
| everything on one core | 32 | 49 | 109 |
| always polling | -5 to 28 | 21 to 54 | 3,045 |

Polling meets the aim, and takes a whole core for one game. It was left out. A short poll after each packet would
catch the answer only where the next node is microseconds away. Pinning the thread to the core that its packets arrive on might come near
the second row, but would crowd many daemons onto one core, and was not built. Before the crew polled at all, a ping cost 266 to 277.

## Forwarding after a pause

Only data that had waited in a socket for 1 s was dropped. A capture showed data leaving a resumed node before any hello: the
host's own packets carry no time, and the forwarding thread ran before the core. Now the core vouches for the table each time it
runs, for 2 s, the shortest stall that can end its epochs. Batches are checked when filled, and again before they are sent.

## Why 500 idle tunnels were dear

They took 20% of a core, against 1.7% for 100. Every tunnel adds an equal `fe80::/64` route, and had the same local address, and the
kernel walked these lists for each hello that it sent or received.

- A connected socket for each tunnel keeps its route. But it would also take that tunnel's arrivals, so there would be 500 to read, on a
  port that must then be shared. Not built.
- A route to each neighbour's address, and a local address of its own for each interface. Chosen: 7.2 to 8.6% in four runs. Only a node with
  over 32 interfaces does it, as routes are dear where many daemons share a kernel. It cannot help neighbours that all have one address.

## Tunnels that drop large packets

Telling senders to use smaller packets cannot work: the overlay's MTU may not go under 1,280, and control packets are
hit too. The kernel's fragments are what such paths tend to drop. So datagrams are cut into pieces of our own. Only tunnels
that send large datagrams are probed, so an idle one pays nothing.
