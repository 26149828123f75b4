# What the simulator hands the core, and how it checks it

## The problem
The core treats arriving data as proof of life, and learns loss and capacity from the difference between two
counts. A simulator that carries 125 Gbit/s cannot send packets, but a careless fluid would flatter the core:
counts that stop at the instant of a cut, or loss that is always exactly its mean.

## Choices
- **Counts are lines in time that travel through the tunnel.** Each change of rate puts a new line in the
  receiver's inbox, due one queue plus one delay later. A read is a multiplication, and data keeps arriving
  after a cut for as long as it would. Looking up a history of the sender's counts at every poll was the
  alternative; it was not built, as each node polls every link up to 40 times a second.
- **Each control packet carries the exact count ahead of it.** The lines alone are up to one 10 ms tick out
  while a queue fills, which would show as loss.
- **Random loss is drawn binomially between control packets.** The first version used the mean.
- **Two shares for each tunnel.** While a queue fills, the next hop already sees only the tunnel's rate, but
  nothing is lost yet. With one share, a 1% overload would be charged loss for the 10 s that a 100 ms buffer
  takes to fill, and `calm_after_s` would be wrong.
- **Tracers add no load and are spared random loss.** They exist to find revisits and flaps.
- **The simulator keeps its own copy of the routes**, fed by the core's events, and compares it with the real
  tables at each steady period and at the end. A change without an event makes the run invalid.

## Proving the checks
| taken out | scenario | seen |
|---|---|---|
| trail | news of a short cut overtakes packets on a 700 ms tunnel | revisits, with no table loop |
| feasibility | a triangle loses its only way to a node | table loops, and the trail still stops every revisit |
| restart gate | a relay with two near neighbours and a far one restarts | early announcements |
| hold | three roads with 20 ms of jitter | 177 flaps in the tables and 36 on the wire in 100 s; none with the hold |

The first scenario for the hold was a wrong guess: more demand than three roads can carry. It gave no flap even
without the hold. Nor did a demand that fits, deep buffers, one oversized flow or bulk flows. In these small
networks the core comes to rest under load without the hold; noise is what it needs the hold for.

## The search
10,000 seeds took 50 s on 10 threads (8 minutes of CPU). On the core of that day 977 failed: 726 on Locality,
260 on flapping, 115 on Repair and 40 on Safe restart, with no revisit, table loop or panic.

Three of the 40 were the check's fault. A handshake begun before a pause can be completed, table and all, by the
packets waiting in the socket, and the check made its gate only after reading them. The other 37 showed two ways
in which the core's gate missed the loss of all epochs in a pause.

Drawn networks are scaled so that no path starts at over 1 s. Sixty tunnels of 330 ms take 20 s to cross once,
so no protocol could keep Repair on them.

## Two corrections that the search prompted

Fluid at exactly a tunnel's rate kept a full queue full, which dropped every packet for ever. An overfilled queue now drains before fluid
enters it. And a burst of packets now leaves a full queue at line rate, as it does on a real tunnel, which a train depends on. The second has no test of its own.
