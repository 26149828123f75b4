# Independent checks on separate machines

## Sixteen machines

A second model that had written none of Neap checked it on sixteen machines of two cores, with encrypted peers. It took the promises in [the first check's table](#what-is-promised-and-how-it-was-checked), and added what was new:
[bundles](../docs/wire/encryption.md#bundles) keep bytes and order and never go to an old peer; no packet goes both ways round a [suspect tunnel](../docs/design/health.md#a-suspect-tunnel); and a resting tunnel delays no repair.

It ran one workload on three commits, once each. No run was repeated or left out. The last, 7d8c154, has the final code of the daemon.

### The workload

Four sites have four meshed nodes each, and fourteen tunnels of 10 to 80 ms between them. Five of those are capped at 8 or 10 Mbit/s, and two of the five share an uplink. The longest are idle until a fault.
All 240 pairs have a light flow. 38 heavy flows overfill one tunnel and the uplink, and three TCP streams run beside them. A run sends 3.8 million such packets.

| seconds | what happens |
|---|---|
| 12 to 75 | all sixteen are upgraded from 1788d2f |
| 75 to 190 | nothing |
| 190 to 370 | 300 sessions come and go, during a kill, a pause of 12 s, a one-way cut, a cut of all short ways between two sites just after that of the next best, a restart without state beside a short pause, a one-way partition, a partition, a stop, and three stalls of about 0.1 s |
| about 386 | a power loss, and the node is back after about 15 s |
| until 510 | nothing |
| 512 to 557 | 50,000 small packets a second, while their receiver is killed, runs 1788d2f, is upgraded again, and has its tunnel cut |

The first run differed in two ways. Its power loss lasted from 402 to 432 s, and a clash of ports in our script ended one node's sessions at 270 s.

`neap-witness` made the records and gave its verdicts. A script took gaps, losses, copies and delays from them again. It also read the kernel's counters of the capped queues, and so judged Locality against paths that really had room.

### Results

| | 45bf21b | 073e91e | 7d8c154 |
|---|---|---|---|
| loop freedom | held | held | held |
| safe restart | held | held | held |
| repair: longest gap in a flow, s | 0.70 | 0.90 | 0.60 |
| repair: the witness's longest wait, s | 1.27 | 1.02 | 1.05 |
| flaps in the quiet stretches | 0 | 0 | 0 |
| flaps that the witness charged in the upgrade | 2 | 0 | 5 |
| flaps that it charged among the sessions | 3 | 1 | 0 |
| Locality: flows slow for 70 s, by the witness | 11 | 5 | 0 |
| the same by the script | 11 | 18 | 0 |
| lost in the quiet stretches, of 1.3 to 1.5 million | 0 | 6,010 | 0 |
| no herding | broken among the faults | broken, also under steady load | broken among the faults |
| packets damaged, copied, misdelivered or in the clear | 0 | 0 | 0 |
| packets that the daemons dropped to prevent a revisit | 27 | 31 | 33 |

**At 7d8c154 the five promises held on upgraded nodes.** The witness's own verdict on flapping is still "broken": its five flaps are by three nodes that ran 1788d2f at the time, between 19 and 27 s.
The quiet stretches were 104 and 97 s long, not counting the 10 s after an event. The slowest flow was over twice as slow for 60 s, which is one hold.

**No herding is still missed among faults and sessions.** 24 of the 38 heavy flows lost over 1% in three spells of a minute, mostly 2 to 9%. The count leaves out the first second after each fault.
Much of it is the next few seconds, in which a route spills two or three times. One case is the hold: a spill at 342.6 s took a tunnel where new sessions then made 10.2 to 11.4 Mbit/s of 10.3, and the route stayed until a fault at 354 s.

The upgrade lost 5 to 18% of all packets for 45 s, since no detour crosses an old node and the load needs detours. The changelog warns of that.

Bundles held 6.5 packets each, and the old peer got none. None of 2.25 million packets a run was damaged or copied. Up to 431 were overtaken, in the seconds in which the receiver restarted or, once, after its tunnel was mended.
No tunnel was suspended without a fault, and the stalls caused no copy. The repair onto the longest tunnels took as long as any other, 0.3 s for most flows.

### What the first two runs found

| at | what | the cause, by the logs | then |
|---|---|---|---|
| 45bf21b | two flows inside a site took 2.5 ms beside 0.9 | a host's noisy minute stayed in a short tunnel's cost | 1b2a494 |
| 45bf21b, 073e91e | flows took 40 ms beside 12, for 71 s | they spilled far while their near relay was upgraded, and its return did not open the hold | 637676a |
| 45bf21b, 073e91e | a shortcut took a tunnel of 10.4 Mbit/s to 11.5, and lost 9% for a minute | it was granted the room of TCP that would not make way | fd3d6ac |
| 073e91e | four spills left a route's own tunnel 35% full, and overfilled the detour | one excess was shed twice, onto a tunnel believed to have 13.4 Mbit/s of its 10 | fd3d6ac |
| 073e91e | 17% loss for 23 s after a kill | the node came back without its shared uplink, and took 20 s to find it again | not seen again, and no fix is known |
| 073e91e | a route spilled at 243 and 284 s | the second followed the mending of another tunnel on its uplink; probably a flap | the same |

Of the three flaps among the sessions at 45bf21b, two follow a node's return by the logs, and so are excused. The third needs new sessions as its excuse, which the witness cannot see.
Runs differ by timing and by machine, so one clean run does not prove those fixes.

### Our own mistakes

- The witness called a loop at 073e91e. The tracer had arrived in one hop. The cycle was two packets of padding on another tunnel, 280 ms later, and both daemons had counted them.
  Since b3376cc a cycle that an arrived tracer's steps do not lead to is left out. The table has that run judged again, from the same records.
- The script first took each tunnel's delay from one quiet moment, and blamed eight flows inside sites. These hosts vary by a millisecond, so it now takes the delay of each 10 s.

The first check's three fixes to the witness were reviewed, and are sound. Taking a simple way out of a walk that revisits a node always leaves a cycle, the clocks' offset has the right sign, and the fix for a power loss charges more flows.

### The tests that changed since f3cb91f

Each changed or deleted test and each change to the judge was read, up to c954e89.

| what | finding |
|---|---|
| a flood's loss is forgotten; traffic stays off a hole | Both checks had been lost, and were restored in eb569ba. |
| heavy loss at a load that was carried is no congestion | **Weaker.** It now has 6 s of calm before the loss, where 0.6 s did. |
| cutting an encrypted detour | It asks the ingress how many flows left, so it is as strict on shedding. It now allows the flows that stayed to be hit too. |
| tests on real daemons | The limits are the same, but they run at nice -10, so they meet less of a busy host. |
| the judge: a dark spell is blamed on the event on its own path | More lenient, and true to the meaning of "hit". Each spell still has 10 s. |
| the judge: real tables are read as of one moment | As strict: later changes are undone, so a late repair does not count. |
| the search | Stricter: two listed seeds instead of four, and 300 more for loops and restarts. |
| three tests of release 0.1.0, and one of a meter | Deleted with what they tested. |

### Not covered

Interface peers, IPv6, policers, lossy tunnels, rates over 30 Mbit/s outside the test of bundles, and a loop too brief to meet a tracer. Safe restart is seen only as the time of a node's first data and the age of packets.

## Twelve machines, earlier

A model that had written none of Neap listed its promises from the manual, and checked them on twelve machines of two cores, with encrypted peers.
It ran the same workload and faults once on each of six commits. No run was repeated or left out.

### What is promised, and how it was checked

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

### The run

Four sites, a to d, have three meshed nodes each, and ten tunnels of 10 to 80 ms between them. Five of those are capped at 8 or 10 Mbit/s, and two of the five share an uplink. There is an uncapped way round.
Every pair has a light flow. Heavy UDP offers one tunnel and the uplink about 1.4 times their rates, and three TCP streams run beside it. A run sends 2.25 million packets.

| seconds | what happens |
|---|---|
| 12 to 64 | the upgrade |
| 64 to 160 | nothing |
| 160 to 325 | sessions come and go, during a kill, a pause of 12 s, a one-way cut, a partition, a restart without state beside a short pause, a one-way partition and a stop |
| about 340 | a power loss, and the node is back after 9 s |
| until 420 | nothing |

### Results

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

### The witness's own mistakes

| it said | because | now |
|---|---|---|
| a loop, at 92863d4 | padding has the mean size of lost data, and one packet of it had a tracer's size | the tracer's way to its destination is taken out before looking for a cycle |
| a loop, at 4f44d3f | two clocks were 63 ms apart, so a step fell into the last tracer's slot | steps are dated by the sender's clock |
| a power loss hit 1 flow, where the script found 29 | the node counted as dead from a second before its record ended | 29 |

In both false loops the raw record shows the tracer at its destination by a simple path, before the step that closed the cycle.

### Not covered

Interface peers, IPv6, policers, lossy tunnels, rates over 30 Mbit/s, and a loop too brief to meet a tracer. Runs differ by timing, so one run a commit does not show that a commit fixed or caused anything.

## A second reading of the witness's last rule

The rule that ignores a cycle which an arrived tracer never came near would also have ignored a real one whose first step the capture lost. It now ignores only one step each way over one tunnel, which is what padding did.
Loop freedom still holds under it in the records of all three runs on sixteen machines.

## Two false alarms among busy hosts

Two runs of ae89289 on twelve machines, one with a storm of 72 faults, were judged again from their records.

| | before | after |
|---|---|---|
| Repair: the longest wait in each run, s | 10.95 and 3.29 | 0.73 and 3.29 |
| Repair: flows hit | 463 and 1,937 | 444 and 1,732 |
| Locality: flows charged | 2 and 2 | none |
| Locality: share of slow flow-seconds | 2.7% and 6.6% | 1.1% and 3.5% |
| breaches found, of twelve planted in the first run's records | 12 | 12 |

**Repair.** A flow lost 60% in an overfull tunnel that was its site's only way out. Its probes were lost too, so the witness kept the path from before the fault.

| option | verdict |
|---|---|
| Forget a path that a fault has cut | Until the next probes, it would excuse losses on any path. Not built. |
| Excuse all losses after a packet with too few relays for a way round | It cleared the flow, but also hid short outages where a fault moved a flow off a tight tunnel. The last second of a fault still gave a false alarm. |
| **The same until the relays or the probes change, but not a gap in which a fault moved the flow** | Chosen. |

**Locality.** Four flows on their direct tunnels took 3 to 4 ms more than the beacons, while an end host was busy.

| option | verdict |
|---|---|
| Never charge a flow that is on the fastest tunnel | It would miss a standing queue in the daemon, and two of the planted breaches. Not built. |
| Subtract what the same hosts add to their other flows | This was the first guess. One flow into a busy host had 3 ms extra and another 0.3, so the wait seems to depend on when a flow sends. Not built. |
| Take every flow's least delay | It would miss a busy relay, which the promise counts. Not built. |
| **On the fastest direct tunnel, forgive up to 10 ms beyond the second's quickest packet** | Chosen. A relayed flow between nearby busy hosts can still be charged wrongly. |

## Two checks without a write-up

No write-up of these survived. They are given as reported, and were not judged again.

| at | fleet | the five promises | what else it found |
|---|---|---|---|
| ae89289 | twelve machines | kept | Packets were lost at a restart, and a warning about sources was false. Both have been fixed since. |
| 616b07f | two fleets of twelve machines, one run each | kept, but Locality only with the allowance for busy hosts: without it, 1 and 3 flows broke it | **No herding broke** in the storm of faults: 2,529 of 787,000 packets were lost, as a limit was walked down step by step. A like fault has since been reproduced and fixed in simulation. A restart by SIGTERM lost 4 packets to a stale route, which has been fixed. The upgrade lost 0.5 to 0.6%. |

## Sixteen machines with busy hosts

A model that had written none of Neap made three runs of 15cc5a1. They showed a fault in the queue, so it made the same three runs of 4e715d1, which has the fix, on the same machines.
The workload and the limits were fixed before the first. No run was repeated or left out.

**At 4e715d1 safe restart and repair held, no loop was shown, and no route flapped under steady load. Locality broke in every run, no herding broke under steady load in one, and a restart lost packets in two.**

### What was checked

The promises are those of [the first check's table](#what-is-promised-and-how-it-was-checked), and two more: a [restart](../docs/guide/operating.md#restarts) by SIGTERM loses none of the node's own packets, and bundles keep bytes and order.

`neap-witness` made the records and gave its verdicts. A script took gaps, losses and delays from them again, and flaps of every route from the change logs.
It also judged herding: a flow is stuck if it loses over 1% in three of six spells of 10 s while an uncapped way works. It takes every loss for a queue's, and leaves out the first second after an event.

### The set-up

Four sites, a to d, have four meshed nodes each, on VMs of two cores with an MTU of 1,500. All tunnels are encrypted. A capped one has a queue of 40 ms in each direction.

| sites | round trip, ms | tunnels, and their caps in Mbit/s |
|---|---|---|
| a, b | 10 | a1-b1 (10), a2-b2 (10) |
| b, c | 20 | b3-c3, b4-c4 |
| c, d | 16 | c1-d1 and c1-d2 (10, shared at c1), c2-d3 |
| a, d | 30 | a3-d3, a4-d4 (8) |
| a, c | 120 | a3-c2, a4-c4 |
| b, d | 90 | b2-d4 |

All 240 pairs have a flow of ten packets a second, of 200 bytes. 41 heavy flows have 1 Mbit/s each: 14 from a1 to b1, 4 from a2 to b2, 7 from c1 to d1, 6 from c1 to d2, and 10 from a4 to d4.
TCP with BBR offers 3 Mbit/s from a3 to b3, 12 from b1 to a1, and 5 from c3 to d4. Of 360 sessions between random nodes, five in six are UDP of up to 1.3 Mbit/s for 5 to 40 s. The rest are TCP transfers of 2 MB at full speed.

| seconds | what happens | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| 20 to 68 | all are upgraded from 723cb1e, in random order | | | |
| 78 to 190 | the first quiet stretch | | | |
| 190 to 375 | sessions | | | |
| 190 to 530 | four busy loops a host, with the daemon at nice -10 | a3, b1, c2, d2 | a1, b3, c4, d3 | a2, b4, c1, d4 |
| 200 | a kill, for 12 s | a2 | d3 | b1 |
| 222 | a pause of 12 s | c2 | b2 | a3 |
| 244 | a one-way cut of 12 s | b3 to c3 | a1 to b1 | c2 to d3 |
| 268 | a restart by SIGTERM | d1 | c4 | a4 |
| 280 | a kill that loses the state, and a pause of 1.5 s | d3, b4 | c1, a3 | b2, c3 |
| 298 | a site is cut off for 15 s | c | a | d |
| 325 | two sites cannot send to the others for 10 s | a, b | b, c | a, c |
| 346 | three stalls of 0.1 s | a1 | d4 | c1 |
| 360 | a power loss, for 12 s | b2 | a3 | c2 |
| 386 to 528 | the second quiet stretch | | | |
| 532 to 542 | only 20,000 small packets a second, from b1 to c1 | | | |

### Results

Each cell has runs 1, 2 and 3.

| | 15cc5a1 | 4e715d1 |
|---|---|---|
| loops that the witness reported | 2, 540, 39 | 59, 248, 165 |
| the same without tunnels that had lanes | 0, 0, 0 | 0, 0, 0 |
| packets that the daemons dropped to prevent a revisit | 59, 25, 133 | 165, 30, 246 |
| safe restart, integrity, order, secrecy | held | held |
| repair: the witness's longest wait, s | 1.7, 1.2, 2.3 | 1.0, 3.4, 2.3 |
| repair: the longest gap in a flow, s | 0.6, 0.4, 1.0 | 0.6, 0.5, 1.0 |
| flaps in the quiet stretches, on the wire or in the logs | 0, 0, 0 | 0, 0, 0 |
| flaps that the witness charged among the faults | 0, 0, 0 | **1**, 0, **4** |
| Locality: slow flows | **2, 4, 2** | **2, 3, 3** |
| the same without the allowance for busy hosts | **4, 5, 3** | **4, 5, 4** |
| the same by the script, which allows nothing and knows the room on capped tunnels | **9, 7, 6** | **9, 8, 10** |
| stuck flows, all of them heavy, the upgrade included | **24, 24, 29** | **12, 15, 8** |
| the same without the 10 s after each event | **13, 13, 12** | 0, **8**, 0 |
| lost in the quiet stretches, of 1.6 million | **21,218; 15,723; 13,747** | 13; **5,275**; 53 |
| lost among the faults, between joined nodes, % | 6.9, 2.9, 3.6 | 2.0, 1.2, 1.5 |
| lost in the upgrade, % | 4.5, 3.5, 4.7 | 5.0, 3.5, 4.3 |
| own packets lost, from SIGTERM until 1 s after the start | **143**, 0, **991** | **293**, 0, **1,015** |

No packet of a session was damaged or copied, and every TCP transfer that connected arrived whole. One or two a run could not connect, as an end was down or cut off.
None of 185,000 fast small packets a run was lost or overtaken. No daemon died or logged a warning. Nodes of 723cb1e lost 1 to 5% before the upgrade began.

### What broke

**Heavy UDP lost to TCP for minutes, at 15cc5a1.** In run 1, a3's TCP shared a1-b1 with about 8.5 Mbit/s of a1's UDP. Admission counted only the UDP, found the tunnel not full, and expected the TCP to make way.
But the queue gave the two senders equal turns. The TCP kept its 3 Mbit/s, and a1 dropped 200 packets a second from 70 to 190 s, without a spill or an overload in its history. The other runs had the same on a2-b2 and on c1's uplink.
4e715d1 serves such UDP first. Now it is the TCP that can stay on a full tunnel: it got 1.4 to 2.1 of its 3 Mbit/s in the second quiet stretches.

**It still does on a busy host.** In run 2 of 4e715d1, eight flows from a1 lost about a tenth from 432 to 492 s, exactly while a3's TCP was on their tunnel. They offered 8.7 Mbit/s and the pace was 10.0, but the line carried 8.9, and a1's queue dropped the rest.
A likely cause is the time that a late daemon [writes off](../docs/design/pacing.md#the-pace) where bulk fills a tunnel. That was not tested.

**The hold outlasts a partition.** In run 1 of 4e715d1 a partition cut a1's detour at 325 s, and it spilled onto a2-b2, which had too little room. The partition ended at 335 s, but the route lost about a sixth until the next fault, at 360 s.

**A restart drops the node's detours.** At SIGTERM a4 moved its own flows back to its direct tunnel, and logged that their way was lost. So 10 Mbit/s went into 8 for the 2.6 s of the stop, and for 0.7 s after the start.
Flows towards a restarted node lose their detour too: c1's to d1 overflowed for 0.6 s, and in the other run for 2.2 s. The node of run 2 had no heavy flows.

**Locality, inside sites.** At 4e715d1 each of the eight flows had a busy end, and took 2.8 to 12 ms beside a tunnel of 0.8 to 1.2.

- Six were relayed for a minute or more, and b1's to b2 for the last 156 s. Where we read the tunnel's price, it had risen by 0.3 to 1.6 ms, and stayed there for minutes. A relay avoids no wait in a busy end.
- Two stayed on their direct tunnel. Nearly all their packets waited 7 to 10 ms, so the allowance forgave little. No route would have helped them.

At 15cc5a1 one flow with no busy end was relayed for two minutes too, at 2 to 3 ms beside 1.

**Flaps among the faults.** By the logs, each of the five came within 10 s of a fault.

| run | route | reading |
|---|---|---|
| 1 | a3 to b3 | Excused. The cut hit the detour of its TCP stream, whose path the witness does not see. |
| 3 | d2 to a1, and twice to a2 | Probably excused, by the pause and the return of a3. The routes had turned towards a3 just before the pause, too briefly for a probe. |
| 3 | b1 to b4 | A flap by the judge's terms. It changed three times in 3.4 s after b2 came back, 35 s after its last change, and b2 was on neither its old path nor the best. |

In each run, 7 to 32 routes changed in a quiet stretch under a minute after a change that came before it. No route changed twice within a minute of quiet.

### Our own mistake: bundles among the tracers

The TCP sessions sent fast enough to open lanes, and so tunnels carried bundles, which can have a tracer's size. [The witness's page](../docs/lab/witness.md#what-it-shows) warns of that. So its verdict on loop freedom is "broken" in all six runs.
We then read the records in two more ways, which were chosen after seeing that.

- With the captures left out wherever the sender showed lanes within 6 s, the witness finds no loop among 19,400 to 19,900 tracers a run. That leaves out 6 to 12% of the true steps, and 92 to 99% of the messages that lie on no tracer's way.
- A true revisit is a walk from the source in order of time. The full records have 190 such walks, all with a step on a tunnel that had lanes. In 185 the tracer also reached its destination by a simple way, and nothing arrived twice.
  In the other five, 4 to 48 more strays crossed the closing step within a second.

No packet had over nine relays, and no two rounds of probes running met a node twice. But on tunnels with lanes, these runs could not have told a brief loop from a bundle. A later check should pace its TCP sessions.

### Not covered

Interface peers, IPv6, policers, lossy tunnels, and faults during the fast small packets. Two clocks were seen to be 80 ms apart in the last run; delays are corrected by the beacons.
