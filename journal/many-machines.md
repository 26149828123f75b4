# One scenario on many machines

**Problem.** At `--scale 0.01`, where a 1 Gbit/s tunnel still holds 1,000 packets a second, `tidewell-peak` is 134,000
probes and 930,000 packet-hops a second. A 32-core machine was two thirds full at a fifth of that. The machines below are
8-core VMs of an AMD EPYC, whose network is itself tunnelled through user space: a round trip takes about 1 ms, and
it stalls now and then for 50 to 150 ms. Figures are single runs.

## Packets
The queue model knows a packet's fate as it enters. So the sender's part runs the queue and ships the packet at once
with the time at which it is due, and the real way is hidden inside the tunnel's delay. A packet waits for company for an
eighth of that delay, at most 4 ms. That put 4 to 6 packets in a datagram with 3 to 13 machines.

Nothing is sent twice. A second try would often be late, and lateness is harder to tell from a queue than loss is. A share of
lost packets alone is no limit: one pair of 20 machines could be cut for 0.3 s, enough to kill its tunnels, within 0.001% of the
packets. So empty datagrams go every 25 ms, and the longest gap is limited too.

## Time
We first thought that measured delays would be only as good as the clocks, which agree to half a round trip (0.5 ms
here). They are better: the far part holds a packet until it is due by the same clock that times its arrival, so along a path
the errors cancel. What is left moves delay from one direction of a tunnel to the other. That makes smoothness matter more than
accuracy, since a daemon would take a jump for a queue, so the clock slews. One machine's wall clock was set three hours
ahead for the first runs, and its part kept time like the others.

## Records
Sending every hop to the judge would have been a million records a second for one thread. Sending them to each flow's source
would have spread that, but needed lines between all parts, and every tunnel's load in each. Instead a part follows a probe
until it ends or leaves, and only the end is reported. A probe that is lost between machines then simply has no end.

The awkward case is a probe that one part has given up, in a paused daemon, and that another then delivers. The first
part reports that it has come out again, and the judge takes findings in order of time, so it knows before the delivery.

## The measuring overloaded the herd
The first `herd` on 342 real daemons broke Repair: flows were dark for up to 80 s, and the network was calm after 77 s, against
2 s in the simulator. The cut hits all 3,000 flows, and the lab probed each of them to time its outage: 50,000 probes a second,
or about 50 Mbit/s, into five tunnels that held 50 and already had 30. Each lost probe prolonged the probing. With 200 flows
it had gone unnoticed. That run also had 1,580 unrouted pairs 10 s after the cut. Tables are read one by one while routes move, which
may explain those, but we have not shown it.

A fixed cap of a quarter of the flows' own traffic would have left gaps of 0.4 s. Now a flow pays for its extra probes by
shrinking its next regular one, which gives the herd a probe every 94 ms for less than half a tunnel of added load.

## What the herd showed once it was measured fairly
It was still far from the simulator's 2 s. With its rates scaled as in the lab, the simulator was slow too: calm after 11 to 16 s at 1%, and after 2 to 10 s
at 3% and 10%. The same slow tunnels with 200 flows took 2.5 to 6 s. So the trouble was flows of one or two packets a second, most of which a
measurement of 250 ms takes for idle. Measuring such routes for a second, sharing what was seen among their silent buckets, and waiting longer to call a route
idle each left it at 7 to 18 s. A rolling history of each route's counts brought it to 6.5 s.

On real daemons the excess also stood at 900 ms for six seconds, with the outage probes off and the machine 45% idle. That was the paced queue. A line that has
run dry takes a turn among the old lines, which never comes while a thousand fresh ones keep arriving, and a line's last packet was spared until it had waited a second.
Letting every line without TCP skip that turn gave a smooth UDP flow more than its share beside TCP, so only sparse lines skip it.

Full runs on 10 cores, one each. They differ too much to show that the change cured more than the waiting, which its unit test shows:

| | lost, Gbit | outage p99, s | false downs | p99 excess, ms | broken |
|---|---|---|---|---|---|
| before | 0.22 | 8.8 | 168 | 30 | repair, locality |
| all lines without TCP skip | 0.09 | 2.2 | 12 | 28 | flapping |
| sparse lines skip, with a compiler on the same cores from 46 to 125 s | 0.27 | 77 | 6 | 27 | repair |
| **sparse lines skip** | 0.2 | 5.2 | 82 | 26 | flapping |
| that, and hubs that brace, twice | 0.2, 0.3 | 4.7, 13.3 | 596, 1,138 | 26, 23 | nothing; repair |

In the second, working tunnels were declared dead up to 4.5 s after the cut, and routes were still settling from that when the steady period began. The fourth went the same way. In the third, loss
came back just while the compiler ran, and the undisturbed run has no such loss. To brace, a node with 64 links or more asked its neighbours for 4 ms of grace a link whenever
many of its routes changed at once. All 300 neighbours of a gateway still gave up on it together, so we took that out. Either the silence begins
before the routes change, or 300 more hellos lengthen it. `real-herd.md` has the cause. On 16 cores that other jobs kept full, the same scenario collapsed: 5,632 false downs.

## How many machines
A machine carries about 45,000 packet-hops a second at 35 to 65% busy, depending on its processor. Even then the daemons on the slower ones wait for a core 4 to 7% of the time,
which put 50 short flows over 2x at 300 nodes, and babeld, whose kernel forwards, had half the p99 excess. At 72,000 on each of 13 machines the run was invalid. So `tidewell-peak` needs over 20, and
Locality probably about 30.

Later we had 26, and then 30. Load mattered less than the neighbours: a part's lateness followed the time that its host gave to other tenants.

| machines | run | the lab's p99 lateness, ms | flows over 2x |
|---|---|---|---|
| 26, seated | 25 s of peak | 4.2, invalid | |
| 26, not seated | the same | 4.2 between machines, invalid | |
| 26, seated | 190 s of peak | 2.9, invalid | 46 |
| 30: the seven latest dropped, and eleven added | 190 s of peak | 0.9 | 11 |
| the same | faults | 1.2 | |

Not tried: sharing sites out by each machine's measured speed, and keeping near sites together. [The cost of a hop](cost-of-a-hop.md) has what came after these runs.
