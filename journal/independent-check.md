# An independent check of detours on separate machines

A model that had written none of Neap listed its promises from the manual, and checked them on twelve machines of two cores, with encrypted peers.
It ran the same workload and faults once on each of six commits. No run was repeated or left out.

## What is promised, and how it was checked

| promise | where | evidence |
|---|---|---|
| no packet visits a node twice | promises | 12,000 tracers and 16,700 rounds of probes a run; TTLs |
| a node that returns relays nothing stale | promises | the time of its first data, and the age of every packet. Not which tables it had |
| routed again within 10 s | promises | every gap in 170 steady flows and 262 sessions |
| one change a minute while all is steady | promises | probes, and the change logs |
| the faster of two paths over 2x apart | promises | delays, against paths of uncapped tunnels |
| no flow keeps losing beside a path with room | promises | loss by flow, in spells of 10 s |
| bytes, destination and order are kept; nothing is in the clear | data format, encryption | every packet and TCP block; a capture on every node |
| a fleet upgrades one node at a time | changelog | all twelve went from 1788d2f under load |

`neap-witness` made the records. A separate script took gaps, losses, copies, order and delays from them again, and gave the verdict on herding, which the witness lacks.

## The run

Four sites, a to d, have three meshed nodes each, and ten tunnels of 10 to 80 ms between them. Five of those are capped at 8 or 10 Mbit/s, and two of the five share an uplink. There is an uncapped way round.
Every pair has a light flow. Heavy UDP offers one tunnel and the uplink about 1.4 times their rates, and three TCP streams run beside it. A run sends 2.25 million packets.

| seconds | what happens |
|---|---|
| 12 to 64 | the upgrade |
| 64 to 160 | nothing |
| 160 to 325 | sessions come and go, during a kill, a pause of 12 s, a one-way cut, a partition, a restart without state beside a short pause, a one-way partition and a stop |
| about 340 | a power loss, and the node is back after 9 s |
| until 420 | nothing |

## Results

| commit | longest gap, s | lost from 80 to 160 s, of 430,000 | flaps that the witness charged | no herding |
|---|---|---|---|---|
| 92863d4 | 0.40 | 2,151 | 1 | broken, also under steady load |
| 56410a2 | 0.39 | 0 | 1 | broken among the faults |
| 3d9e26d | 0.65 | 0 | 1 | broken among the faults |
| cfb59d1 | 0.36 | 0 | 3 | broken among the faults |
| 4f44d3f | 0.41 | 2,106 | 5 | broken, also under steady load |
| e16c53a | 0.45 | 424 | 3 | broken among the faults |

Loop freedom, safe restart, repair, Locality, integrity, order and secrecy held in every run. The witness's longest wait was 3.2 s, for ends that had been joined again; it probably counts more losses as darkness than the script does.

**Flapping** held in both quiet stretches of every run, on the wire and in the change logs. The witness charged 14 flaps at other times. Five were by nodes that still ran 1788d2f. Eight fell among the sessions;
it cannot see new load, which excuses a change, so those are neither shown nor cleared.

The last, at e16c53a, is a flap by the judge's terms. Two seconds after the node that had lost power came back, its neighbour began to change its route to a third node, three times in 3.2 s. The event was on
no path of that route, but the two tunnels share an uplink, which the returning traffic overfilled.

**Herding is the real miss, and the hold is its cause.** A route that sheds onto a path which then proves too full stays there for its minute.

- At 92863d4 a next hop settled onto a tunnel without room, and one spill shed too little. The flows lost 6% for 55 s, while their direct tunnel was 35% full.
- At 4f44d3f a route spilled while its best relay was restarting, onto a tunnel that was then offered 11 Mbit/s of 10.4. It lost 11% for 60 s beside an idle path.
- Among the faults and sessions, in every run, heavy flows lost over 1% in three or more spells of a minute, often 10 to 25%. The count includes the seconds after each fault but the first, and a partition in which no path had room.

Two things break no promise. During the upgrade, about a fifth of all packets were lost for 30 s, since no detour crosses an old node. And after a site was joined again, its overload lost 15 to 18% of all packets over 5 s; in the run that we read, the first spill took 3.2 s.

The daemons logged one packet in all as dropped to prevent a revisit, during an upgrade.

## The witness's own mistakes

| it said | because | now |
|---|---|---|
| a loop, at 92863d4 | padding has the mean size of lost data, and one packet of it had a tracer's size | the tracer's way to its destination is taken out before looking for a cycle |
| a loop, at 4f44d3f | two clocks were 63 ms apart, so a step fell into the last tracer's slot | steps are dated by the sender's clock |
| a power loss hit 1 flow, where the script found 29 | the node counted as dead from a second before its record ended | 29 |

In both false loops the raw record shows the tracer at its destination by a simple path, before the step that closed the cycle.

## Not covered

Interface peers, IPv6, policers, lossy tunnels, rates over 30 Mbit/s, and a loop too brief to meet a tracer. Runs differ by timing, so one run a commit does not show that a commit fixed or caused anything.
