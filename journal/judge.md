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
