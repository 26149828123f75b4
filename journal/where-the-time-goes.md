# Where the time goes among 1,000 daemons

The main job at full size on one machine: 1,000 real daemons, 7,777 tunnels and 40,000 flows, at a hundredth of their rates. The site that sends most, with 16 nodes, dies at 20 s and starts again at 50 s of 80.
The network is `neap-lab generate provider --nodes 1000 --tunnels 7777 --flows 40000 --load 0.09 --duration 180 --seed 70111`, and [the lab's page](../docs/lab/lab.md#where-the-time-goes) has the command.
The machine was a VM with 32 cores of an AMD EPYC, and nothing else ran in it.

## Before the kernel's relay

These are three runs of d18e2f61. The VM's host stole 2 to 4 cores, so the lab called all three invalid for a late shaper. Between them ran 71048428, which forwards and routes in the same way. One of its three runs was valid, and stands in the last column. All six broke bounded flapping, Repair and Locality.

| | limit | d18e2f61, three runs | 71048428, the valid run |
|---|---|---|---|
| **start:** half, 90%, last node has all routes, s | 0.7 | 23.8, 23.9, 24.2; 15.9, 16.0, 16.5; 14.3, 14.4, 14.8 | 14.5, 14.6, 15.2 |
| **repair:** the same, for the 78 to 126 nodes that changed a route to a living node | 0.3 | 4.5, 6.0, 7.9; 2.7, 3.5, 4.2; 2.7, 3.8, 4.3 | 2.3, 3.0, 3.4 |
| **return:** the same, for routes to and from the site | 0.7 | 15.5, 16.0, 17.8; 5.0, 5.1, 6.2; 5.7, 5.8, 6.5 | 3.8, 4.0, 4.3 |
| a packet's excess delay: typical, slowest 1%, ms | 0.3 | 101, 787; 20, 319; 35, 341 | 9.5, 276 |
| of that 1%: in hosts, by a longer path, in queues | | 776, 3.7, 0.2; 303, 0.8, 0.2; 326, 0.9, 0.2 | 261, 0.7, 0.2 |
| a hit flow's outage: typical, slowest 1%, s | 0.3 | 5.2, 30; 3.2, 5.0; 2.8, 6.0 | 2.7, 6.3 |
| lost in the last minute, % | 0 | 1.39; 0.22; 0.25 | 0.20 |

The other two runs of 71048428 started in 17.1 and 14.2 s, had a p99 excess of 370 and 346 ms, and an outage p99 of 29 and 6.8 s.

**How the limits were counted.** News crosses this network in 0.12 s. A start or a return needs a handshake of two round trips, and then news in each direction, which is at most six such crossings. That leaves out the processor, so it is a floor: a million routes at 10 µs each would add 0.3 s on 32 cores.
A repair needs about 0.1 s to notice the silence, and one or two crossings. The shaper adds about 0.1 ms to each of a path's three hops.

Of the 32 cores, up to the time at which 90% had finished, in the valid run:

| cores | start | steady | repair | return |
|---|---|---|---|---|
| daemons computing | 9.9 | 9.9 | 10.2 | 14.5 |
| daemons in the kernel, which is sending, receiving, waking and at the start writing routes | 7.9 | 8.7 | 6.7 | 9.6 |
| the lab and the kernel's own threads | 3.5 | 8.1 | 10.1 | 2.4 |
| waiting for the disk | 0 | 0 | 0 | 0 |
| idle | 8.2 | 3.2 | 3.0 | 3.3 |
| the daemons' control and forwarding threads that wait for a core, of about 2,000 | 661 | 363 | 1,076 | 1,542 |

The windows are whole seconds, and a sample takes a while on so full a machine, so the two short phases' split between the daemons and the lab is rough.

**Why the last were last.** For no reason of their own. The last tenth had as many tunnels as the others (16.5 against 15.4), took as much processor time (0.26 s against 0.27) and waited as long for a core (9.95 s against 9.91). The tail is 4% of the start and 14% of the repair.

## What that says

- **The machine is busy, and there is hardly a tail.** So each daemon must get less to do. Routing itself is near its limit: longer paths and queues explain under 1 ms of the 276.
- **An event begins on a full machine.** With no event, the daemons take 18.6 cores for 200,000 packet-hops a second, which is 93 µs for each. The kernel forwards a packet in under 2 µs. Each packet and each hello wakes a process, and the hellos are among those packets.
- **A daemon runs for 0.27 s of the start's 15.** It waits for a core for the rest. The start takes 21 times the floor.
- **Cores idle while threads wait,** eight of them during the start. They are the ones that the lab keeps for its shapers, and a prototype that shared them collapsed. The daemons' real machine has about 20 cores.

So transit moves into the kernel first, then hellos stop waking the forwarder, and then a start sends its records in bulk.

[The kernel's relay](relaying-in-the-kernel.md) has the same measurement after the first two.
