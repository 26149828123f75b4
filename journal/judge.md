# One judge, and what it takes on trust

## The best path, at every moment

Excess delay needs each flow's best path in the empty network at the time of each sample. Under churn that network
changes several times a second.

| Way | 900 nodes, 7,000 tunnels, 40,000 flows, 586 events, 24 million samples |
|---|---|
| A fresh Dijkstra per destination after each event | 58 s of CPU (one run, 9.6 s on 8 threads) |
| Repairing each destination's distances (chosen) | 1.8, 2.2 and 2.3 s on one thread, all other judging included |

Both were measured with `cargo run --release --example throughput` on a busy 32-core machine. That run lasts 150 s, so the
first alone would keep one core from simulating it at four times real time. With 5,000 nodes, 40,000 tunnels and 48 million
samples the judge takes 15 s of CPU, or 3.2 s on that machine's cores. Distances are 32 bits of 100 ns, so 5,000 trees
fill 100 MB. A test compares the repaired distances with a fresh search, at each event and at random jumps in time.

## Darkness from real packets

"Until the flow has a working path for good" is exact in the simulator. With real packets it has traps. These were
reasoned out, and each has a test; the thresholds were not tuned on measurements.

- Taking any lost packet as darkness would turn a full queue into a broken Repair. The shaper knows why it dropped a
  packet, so its own queue and random drops are left out. A daemon's own drops cannot be told apart from a missing
  route, so far from an event it takes three in a row, over 100 ms. A daemon that paces and drops heavily could still pass for dark.
- A packet sent just before a fault is lost to it. By sending time alone it would be blamed on the previous fault, and
  make that outage 20 s long. So blame reaches to the end of the packet's flight.
- A paused node delivers what it holds when it resumes, which by sending time would hide the pause. Such packets count as dark.
- Flows whose own end restarted are not hit, and would distort the outage percentiles. They have a figure of their own,
  `rejoin_s`, under the same 10 s limit.

"For good" is strict. In one 70 s herd under tuned babeld, packets were still being lost outside the queues long after
the cut, and the outage came to 37.8 s, although most packets were arriving again within 2 s.

## An outage of 41 s that lasted under 2

A real run of 150 nodes had a flow hit at 190 s and dark until 230.61 s, just after a site died at 230 s. No regular probe of any flow was lost
from 211 to 229 s, and this one sent seven a second. So one spell had begun just before the death, and was taken for a relapse.

Killing that site again, with every loss printed, showed 123 probes that vanished over 12 ms before it died, in two ways.
120 were in the site's own nodes, some for 0.1 s: they were in a paced queue, and died with it. We had allowed a node 10 ms, and had not suspected this one.
The other three were lone drops in a queue elsewhere, and the flow's next probe was lost to the death. Blame now reaches to the death in both cases, while the 10 s still count from the first loss.
At first it reached back 1 s, which also hid a true relapse that ended 0.4 s before the death. It is now 0.2 s, twice the longest wait that we saw.

That was not all. In a later run a flow lost four probes in a row before the death, as a queue had just formed, which no rule should excuse. The queue was
the lab's doing: it probed the doomed paths fast from 0.3 s ahead, before the flows had paid for that. A wait counts from its event, so those probes measured
nothing, and they now start with it.

With both changes the whole scenario had no relapse at that site's death, and still broke Repair. A flow that was hit at 30 s was dark for about half a second or less, until
113.5 s. That is over 3 s after a node died at 110 s, and so counts as a relapse. We suspect a queue's drops that the wire could not explain, but have not shown it, and left the rule alone.

We also tried to shorten the 10 s for which a crowded queue excuses a flow. In the overload at the start of a peak, a large flow lost 187 probes in a row,
over 3 s, in a paced queue that others were leaving. A bound near that would turn overload into a broken Repair, so it stays at the promise's own.

## Flaps on the wire

One change moves many flows, and each shows it at another time. Counting per flow would make one change a flap.
Each sighting is therefore an interval, and only changes that cannot be the same one are counted. Disjoint intervals
alone would miss a single packet on another path, since its two intervals share that packet. So successive changes
of one flow also count, when none of its packets could have overtaken another.

At first only changes in steady periods were kept. A real run then showed no moves for babeld across a cut, and an
empty plot. All are kept now, and only flaps look at steadiness.

## Where it was too kind

A review of the judge against the promises found four gaps. Closing them took `neap-lab search --seeds 0..1000` from 11 failures to 20,
with the daemon unchanged. All nine new ones were bulk flows.

- Bulk flows escaped Locality. A path has room for one if it has room for its ceiling. Its present rate would be the harsher test, but
  would blame a flow for not moving to a path that it would then fill.
- A flow that delivered nothing had no delay, and so was not slow.
- Any later event, however far away, ended "for good". Now an event excuses only darkness that begins within 3 s of it. Letting only
  failures on the flow's own path excuse it would turn one packet lost at a mend into an outage of minutes.
- Any gap under 1 s at a tunnel 70% full passed for congestion, which could hide a whole repair at peak. A queue drops only while it stands, so packets
  must now be seen to wait in that node.

The first try asked that of the flow's own next packet, and was wrong: a fair queue lets a flow whose line it has just emptied go first. The old
rule was wrong too, for slow flows in a deep overload. Evidence is now gathered by destination, which is what a route is for. The worst outage, in seconds, of
real runs of 70 s on a busy machine; the daemon also changed a little between them:

| | the old rule | the flow's next packet waited | by destination |
|---|---|---|---|
| `overfull.json` with a cut and a mend, `--scale 0.02` | 35.0 | 44.4, 35.0 | 1.07 |
| a herd of 20 nodes, `--scale 0.01` | 0.31 | 4.8, 5.0 | 0.30 |

## A network that is never still

The judge of 1788d2f called the network steady from 10 s after the last event or flow start *anywhere*. A flow of 1 kbit/s every 12 s
thus hid everything: `elephant --law rfc9616` exited 0 at 54% loss. Sessions would never have been judged at all. Each promise
is now judged for one route or one flow, against only what bears on it. `baseline-1788d2f.md` has what that shows of the old core.

### Record first, decide at the end

Real daemons' change logs, and so their drains, reach the judge after the run. Deciding as observations come would have needed a second path for
them. The judge instead keeps a small record and decides in `finish`, by look-up in time:

| kept | size |
|---|---|
| each queue's load by half second, once it has passed 0.1% | 2 bytes each |
| each change of a table | 16 bytes |
| each flow's paths, one entry for each move | about 48 bytes |
| the seconds in which a flow was over twice its least possible delay | 24 bytes each |
| the seconds in which a flow lost anything | 8 bytes each |

Whether a faster path has room is one A* search, bounded by half the flow's delay. Its estimate is each tunnel's least delay at any time
in the run, which is computed once and is never too high. The last path found is tried first, and usually serves the next second too.
The same search gives a route's best path and the all-knowing placement.

The first version searched for the best path before and after each recent event. On `tidewell-day` the old core makes 12.6 million changes, of which 9 million have no
excuse and so reach that last test. Now there is one search, and a bounded one for each event: while the best path is untouched, an event can matter only by making a faster one.

With four samples a second for each flow, `cargo run --release --example throughput` takes, on one busy core:

| scenario | samples | CPU | memory, the scenario included |
|---|---|---|---|
| `tidewell-churn` | 24 million | 3.6 s | 69 MB |
| `tidewell-sessions` | 48 million | 18 s | 228 MB |
| `tidewell-day` | 50 million | 24 s | 261 MB |
| a schedule of the search, 11 nodes | 14,000 | 3 ms | 5 MB |

Sessions cost more for each sample, probably because the live flows lie scattered among 250,000 records. The simulator samples half as often, and takes 830 s of CPU for `tidewell-sessions`, so we left that.

### What "bears on" needs

"A path that it used" cannot be read off the tables at the time of the change. When X dies on A > B > X > D, B turns to Y first, and A then leaves
A > B > Y > D, on which nothing happened. So the judge keeps the tables' history, and follows them through the whole 10 s with an interval at each hop.
The daemon's change log had to gain the next hops for that.

News is also in flight. On a chain of 50 nodes, one end *finds* a route 0.4 s after the other end has lost it, so its path leads nowhere and meets no event. A lost route therefore keeps its last hop for 10 s.

A flap is read literally: two *successive* changes, neither excused. An excused change between two others clears them.

### Flaps on the wire, with detours

The node at which a flow's old and new paths part is not always the one that changed: an ingress can move a flow to a detour that shares its first hops.
Charging the ingress always would turn one change each at two relays into a flap, and charging the relay always would do the same for two ingresses. The packet
must say whether it has waypoints. The witness cannot see that through encryption, so it counts only paths that part at the source. With flows between all pairs, that covers every table.

Wrong guess: that the changes seen on the wire could be taken as all changes. With sessions, 1 of 1,500 schedules had a flap on the wire and none in the
tables. A node had restarted between the two, and no flow lived across that. A pair now counts only if nothing could have excused a change between them.

### Relapses

Any dark spell over 3 s from an event used to be charged to the flow's last fault, however old. That made the false 83 s outage above, long after the fault
had been mended. It was also too kind: where something fails every 3 s, a return into a black hole would be charged to whatever had just happened elsewhere. A
dark flow now tells which tunnel swallowed it, and a second fall into one failure extends the first wait. Otherwise an old fault is charged only while nothing has happened since on the flow's paths, its mending included.

We considered dropping that last rule, so that any short late spell is a stray. But "for good" is the promise, and a daemon that repairs and then forgets would pass.

### A daemon's own queue drops

They could hide one flow's outage for 10 s while others reached its destination. Detours make that the usual kind of outage. Two changes close it:

- The evidence must be about the tunnel by which *this flow* leaves the node, and not any tunnel towards its destination.
- A flow that is crowded out for over 1 s is dark, and shows in the outages or the strays. It is not charged as a relapse, because overload can starve a flow for 3 s (above), and loss in overload breaks no promise.

### Safe restart without the core's timeouts

The simulator's gate opened after the router's own 1 s and 3 s, so it could not have caught those being too short. Two rules replace it. A node relays only to a
neighbour whose fresh announcements it has heard. And it offers transit only with the whole table of each neighbour that nothing hindered: no loss, size limit,
full queue, throttle or event. The first alone would pass with the gate taken out, since routes are only ever learned from announcements. The old core breaks neither in 3,000 schedules.

Wrong guess: that distance should be no hindrance. `small-churn` then failed four times, each beside a tunnel with a round trip of over 1 s, whose far end had not yet answered. The node had every other
table and relayed nothing that way, so the promise was kept. No daemon can tell such a neighbour from a dead one, so some bound must exist. It is now 400 ms one way, which is more than any path over land, sea or one satellite.

The very first start of a network is no longer checked, as it is no restart.

### Choices where the definitions leave room

- A throttled relay's wait is excess, and no part of the best path. We first had it the other way, which scored a flow behind the only relay as perfect.
- A queue is "full" if any half second of the last two was. One window would miss the second of two ingresses that shed together.
- `unrouted_pairs` ignores tunnels that drop only data. No daemon can know of a hole that no packet has entered.
- Checks of all tables are spaced by the square of the node count. Otherwise `tidewell-churn` would need 586 checks of 810,000 pairs.

### The witness

It had its own definitions, and they had drifted: a flow that delivered nothing had no median and was skipped. Sharing constants would have left two algorithms. It now writes
its plan, faults and beacons as a scenario, and feeds the judge. Loop freedom and safe restart stay with it, because its evidence for them is of another kind.

## A second reader

Someone who had written none of the judge then read it against the definitions, term by term. Each suspicion became a small record, and these seven gave the wrong
answer. Each is now a test.

| The record | It gave | Now |
|---|---|---|
| A flow of 60 Mbit/s loses half at its second hop, and every other path shares its first, a port of 100 | Not stuck. The lost half was on the port's load already and was added again, so nothing had room | The flow counts in full up to the queue that drops it |
| A flow goes from a cut straight into a tunnel that loses 60%, dark for 16 s, while something happens elsewhere | Two waits, under 10 s each | Spells that touch are one wait |
| Flows of 8 s are sent into one black hole, one after another | Repair unbroken for as long as that goes on: no flow waits 10 s, and the check of the tables ignores holes | Their darkness adds up, by route and failure |
| A flow begins on a full tunnel, is moved, and ends | It counted as new load there until each route's next change | It adds nothing once it has ended |
| A route of small packets leaves a size limit | Excused by large packets to that destination anywhere | Only its own flows count |
| Every path has `data_loss` | That was taken off `loss` | Only the field `loss` is |
| An ingress drops a detour that the vector has come to share | A change, and so half a flap, though no packet moved. It happened 127 times in 600 seeds | No change |

The first six were too kind, and the last too harsh. None of them changed a verdict in seeds 0 to 600, so they guard against a later core.

One figure did change. Silence now suspends a tunnel before it ends the epoch, and only the latter counted in `false_downs`, although the routes go with the former. That had made
every test of that figure easier. With suspensions counted, 52 of those 600 seeds have a false down instead of 1, and `delay-spikes` has 8. The ten seeds that we read were all steps of over 200 ms in delay.

Tried, and left as it was:
- The simulator counts a move that a router tells of, even if the flow stopped just before. Leaving those out cleared no seed, and a real daemon's log has them too.
- Allowing 10 s instead of 2 between a policer's last drop and the retreat cleared one seed in 600.
- A restarted node that relays along waypoints to a neighbour whose announcements it has yet to hear breaks safe restart, although its gate is open. Seed 803 did that at 3033411. We kept the rule.

Still kind, because the definitions are: darkness within 3 s of any event is taken to have come with it, and a new bulk flow counts as load with its ceiling. In the witness, a lasting change in the
delay of a tunnel that is not `tight` is an event, even if our own queue caused it.

`elephant` with a flow of 1 kbit/s added every 12 s, under `rfc9616`, loses 54%. The judge of 1788d2f exits 0. This one finds 43 flaps and 423 stuck flows, and Locality broken.
