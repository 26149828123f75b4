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
ahead for the first runs, and nothing showed.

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
it had gone unnoticed.

A fixed cap of a quarter of the flows' own traffic would have left gaps of 0.4 s. Now a flow pays for its extra probes by
shrinking its next regular one, which gives the herd a probe every 94 ms for less than half a tunnel of added load.
