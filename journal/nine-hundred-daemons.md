# Nine hundred daemons on one machine

**Problem.** Start 900 real daemons at once on `tidewell-quiet`, with traffic, and keep every promise. The simulator
did so from the start. The machine is a 32-core VM. Unless a run is called quiet, builds and simulations shared it.
Figures are single runs unless a range is given.

Hellos alone are 70,000 packets a second, and each wakes a process. So little of the machine is left, and most of what
went wrong was one loop: a starved daemon does something that makes more work for all the others.

## Starved neighbours were declared dead
The first attempt had not converged after 90 s. Starved neighbours were declared silent, sent their tables again, and
starved further. One node had 77 link downs in 36 s. Starting the daemons over 30 s did not help.

A node now measures how late its timers run and asks for that much *grace* in its hellos. The network then converged in
19.5 s, but with 1.7 million flaps and 192 kB/s of control per node.

Grace was first eight times the lateness, up to 3 s. One pause then slowed the repair of real failures to 3 to 5.6 s.
A lone stall now earns 300 ms, and each further one about doubles it.

## Retries
Retries came as often as every 10 ms, and 18,706 of one node's 25,631 packets were retransmissions. A retry timer that
allows for grace, and a budget for part-filled segments, made that 134 of 9,706.

## Wrong guess: that the other jobs were to blame
They took 35 to 45% of the machine even at nice 19. (With the kernel's autogroups, nice counts only within one
group.) But six runs of 25 s on a quiet machine, at `--scale 0.002 --packet-bytes 200`, failed too:

| converged | false downs | flaps in the tables | p99 excess | control per node |
|---|---|---|---|---|
| 13.3 to 23.9 s | 12 to 362 | 79,000 to 2.1 million | 0.3 to 4.0 s | 26 to 77 kB/s |

The change logs showed the order. Traffic starts, routes move at 10,000 or more a second, idle time runs out, and some
seconds later a link is falsely declared dead. The hold rules out flaps until then. In another run, one tunnel that went
down and up opened the settling window for 890,000 changes.

## Scaling down does not thin the traffic
Every flow sends once in 2 s however small the scale, so 40,000 flows are at least 20,000 packets a second, over several
hops each. And at 0.002 the slowest tunnel is 2 Mbit/s, where a full control packet takes 5 ms. We could have
lengthened the 2 s, but the judge would see less of each flow. `--flow-share` plays fewer flows on larger tunnels instead.

That was not enough. With a quarter of the flows, 7,000 packets a second, the machine was still full: up to 29,000
moves a second, 33 kB/s of control and a p99 excess of 178 ms, though no flap. Even 40 flows left no idle time on a busy
machine.

## Why costs moved
We suspected the queue term, false loss and false capacities. Sampling the links of a few daemons every two seconds showed
prices at zero, and two other causes.

**The least round trip keeps creeping down.** Samples on a short link lie about 0.1 ms above their minimum, so a new
minimum is luck. Distances were corrected by 0.05 to 0.08 ms, at the same age on all links. The threshold for a correction now
grows with that noise, by at most 0.1 ms. With this, 15% of the flows and tunnels twice as large, moves fell to a few hundred a
second and the p99 excess to about 4 ms.

**A round trip could be too short.** That calm run broke down after 18 s, when the machine got busy, and a 5.4 ms link
showed a distance of 0.02 ms. The kernel stamps arrivals by the wall clock, and the daemon converts them by reading both clocks.
A thread that lost its core between the two readings dated the arrival too early, and the minimum kept it. The link drew
traffic until its distance rose again, at up to 35,000 moves a second. Reading the wall clock first makes the error a
late arrival, which the minimum ignores. No simulation could have found this.

We considered holding small changes of metric back for a second or two. With the causes gone there was little left
to hold back, so it was not built.

## Half-open epochs
Starts showed up to 80 silent links after the rest were up. The schedule search had a case that looked alike. After a
stall in mid-handshake, one end entered the epoch and went on repeating an echo too old for the other to accept. It now echoes
each new greeting until the neighbour is in. Of 4,000 schedules, those with a false down fell from 45 to 17.

Over all the changes to the core since the quiet runs above, failing schedules went from 94 to 97 of 4,000: flapping from
4 to 0, repair from 2 to 0, and locality from 89 to 97.

## Before and after
On a quiet but slower machine, alternately, three runs each of 45 s with a quarter of the flows (90 Mbit/s, 8,750 packets a
second). "After" has the lone stall's grace, the threshold, the clocks and the echo, among other commits.

| | before | after |
|---|---|---|
| converged | never, in over 80 s | always |
| false downs | | 0, 54, 1,170 |
| flaps in the tables | | 0, 29,480, 138,105 |
| control per node | | 9.5, 10.1, 12.4 kB/s |
| the shaper's worst lateness | | 243, 442, 489 ms |

All three were invalid, as the shaper itself stalled. A tunnel that carries nothing for 0.4 s is dead as far as a daemon can
tell, so we take those downs to be the machine's, but have not proved it.

## Where it ended
On our own machine, once quiet, commit `cda9678` met every figure at full length with 15% of the flows, and two thirds of
the machine idle. All 40,000 flows then ran for 45 s with no flap, but with a p99 excess of 7.8 ms: about 5 in most seconds,
and 111 in the first. The figures are [those of 1788d2f](figures-of-1788d2f.md). We had picked 15% on the busy machine,
and it was too timid.

Left open: on the slower machine, starts still had thousands of link downs and two of three took over 20 s, by the change logs.
One false down in a steady period is still enough to break Bounded flapping across the network.
