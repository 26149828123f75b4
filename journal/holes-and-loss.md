# A tunnel's own loss: evidence must be about data

## The problem

At 1788d2f a link's loss was one decaying mean over all packets, inside the epoch. A tunnel that passed hellos and dropped
data looked 96% lossy, lost its traffic, looked clean by its hellos, and drew the traffic back under a fresh hold: dark for 60 s
of every 134. A flow of one packet in 2 s never moved the mean enough. And the mean began again with each epoch, so
`lossy-tunnel-returns` broke a promise on 5 seeds of 200.

## What was built, and what each part gains

All figures are simulated, with one part switched off at a time.

| part | without it | with it |
|---|---|---|
| padding shaped like the lost data | `black-hole`: dark five times in 290 s, for 0.3 to 0.5 s each, and Repair is broken | dark once, for 0.56 s |
| the same, for one thin flow of large packets among 4,000 small ones a second | never repaired | 3.8 s |
| a failure opens a settling window | `loss-after-a-move` leaves after 41.8 s | 0.8 s |
| hurried hellos after a very lossy sample | 60% loss is left after 3.9 s | 0.8 s |
| five beats a tick once loss is likely | 2% on the idle direction is found after 54 s | 17 s |
| keeping the evidence through a trial of our load | the verdict starts afresh, by arithmetic 0.6 s later | |

The first row without padding is also what a neighbour from 1788d2f gets. The back-off for misleading padding is what spaces
the five outages.

## Options

**Counting padding.** Padding could have counted as data, which needs nothing new at the far end. Then its fate is mixed with the
users': on a busy link with 0.5% loss, ten lost packets in an interval prove nothing. An exact count costs one byte in each hello. We did not build the other.

**Testing idle links all the time** would find a hole before traffic meets it. One packet a second on 15 tunnels is 1 to 20 kB/s, by
size, against a budget of 12, and it still could not know which shape will be dropped. Not built.

**Pieces for every size hole.** They already carry data over an MTU of 560 or more, and keep small packets on the short path. At
400 bytes a full packet would be six pieces, on a path that no IP standard allows. So pieces make such a tunnel *usable*, down
to 256 bytes, and padding, which is not cut there, keeps it a last resort. Before that, a table could not cross a hole at 400 bytes, and the
epoch ended every 5 s.

**The test.** A CUSUM needs a guess at the new loss, and its point of indifference is not 1%. The generalised likelihood ratio needs
neither, and is about as short in code. Its weakness is that it assumes independent losses, so a 30 ms outage on a busy link
is "sure". Leaving out the worst three samples cures that, and is also the time that `capacity` needs to claim the loss.

**Returning in steps.** With one next hop for each destination, traffic cannot come back a tenth at a time without changing
the route ten times. So the cost falls in steps instead, which needed no mechanism: the estimate keeps the last 32 losses, and halves as padding passes.

## What went wrong

- **Finding old loss is no change of topology.** At first any verdict over 5% opened a window. Links that had lost 3% since the start were
  found half a minute in, with a lucky share of 7%, and routes moved twice: 8 flaps in 2,000 schedules. Now the packets before the onset must be surely
  better, which left 2. Comparing them with the *new* share was not enough, since the test picks the split that flatters it; the pooled share is.
- **300 clean packets are not proof.** With a fine of 100 for a loss, a 2% link cleared itself after 24 s in a unit test. The fine is now 150, and slight loss needs 500.
- **Padding on a link with lasting 2% loss** ran at 10 kB/s in each direction. It now waits until beats, which are a tenth of the size, have passed.
- **88% loss took 12 s to find.** One hello in 70 is echoed, and four samples were needed. A long sample now counts as several.
- **Our own tools made sound tunnels lossy**, 19 times in 400 schedules: trains that overflow a shallow buffer, filler that empties a policer, and
  a far host that was paused. On real daemons short of processor time, the far socket dropped 28,000 packets and the tunnel was blamed for 10%. Only the receiver
  can know that, so its hellos say so.
- **A flapping tunnel turned lossy** from its outages, and came back later than its shun. Samples that span a suspension are dropped.
- **Last resorts add up.** With one for each 25% of loss, three drained or mildly lossy links cost as much as a dead one, and a hole that had become 20% loss stayed "black" for
  half a minute, as its padding never sped up. From 45% a link now costs six or more, five packets of padding that pass end that, and the hold does not keep a route on such a path.

## Where every path is bad

Repair broke in 65 of 30,000 schedules. Sorted by cause:

| cause | schedules | what was done |
|---|---|---|
| a hole for large packets cost the same as a black hole, or as a narrower one | 16 | the hole is measured, and ranked |
| a hole hid behind the mean loss of packets of many sizes | 6 | the same: size probes do not depend on counts |
| traffic went to a hole that had opened while the tunnel was down, or that a restart had made its owner forget | 13 | one packet of padding in each epoch, and a last resort until it passes |
| loss near one half was misjudged, or blamed on our load | 13 | an estimate that is made precise there; load explains no such loss after 4 s |
| a spike left a flow without a path, the repair tried an old failure in passing, and the judge charged the old one | 8 | the judge blames the spike |
| others: a ring turning round across a long queue, false suspensions, a fault of the simulator | 9 | in part |

**Holes.** Three ways to keep small flows on a tunnel that drops large packets were weighed, and the last was built.

- *Pieces for every hole.* Least code, but on a plain tunnel a datagram must carry one whole packet, and a tunnel that drops a flow's packets has failed for it.
- *A next hop for each size.* It doubles the vector for a rare fault.
- *The vector leaves, and the ingress brings back what fits.* Repair still rests on the vector alone. It needs the exact size, so the size probes gained steps of each power of two, which need no
  memory of what failed and so survive loss and delay.

The return is a second change. It is free only if the leaving was a repair for that route, which the ingress knows if it has a flow that is too large. Waiting a minute in every case
spent the hold just before the hole was mended, and counting the minute from the route's last change broke Locality when something else had moved it.

**Faults on the way.** The size probes first sent their steps ahead of the large probe, which a queue of 1.5 ms then always dropped, and the hole never ended. Padding of the lost size took 12 to 20 s to clear a link at 1,280 bytes;
a size passes or not, so after 20 it is small. A link that always loses 0.9% never earned its way back with a fine of 150.
"Lossy after repeated cuts" was the simulator's: its running tally got 148 packets ahead, and the far end counted nothing until the truth caught up.

## What is left

- 49% against 51% cannot be told in 10 s by any test that fits the budget for padding. Letting data sharpen the estimate shortened one such wait from 36 to 26 s, and cured none.
- A hole that opens on an idle tunnel is found by the first traffic. If that flow had met the same failure before, the whole time between counts.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

### A suspect tunnel

Traffic does not wait for the suspension. A tunnel is *suspect* once its silence is unusual for it, which takes 50 to 100 ms if it is in use. Its sender then turns to another neighbour, and tells the far end, in case the cut is one-way.
Each silence that ends well makes the node more patient for some minutes.

A stalled neighbour looks the same as a dead one, so the move is made to be harmless. It is an ordinary change under the route's hold, and no metric is announced.
The way round may be about twice as long, and 20 ms more once the silence has lasted 0.6 s. If the tunnel is then suspended, the hold is given back. If not, the traffic returns a minute later, or at once if it overflows the way round.
Routes that are on hold or have no such path, and detours, wait for the suspension.

### Loss

Each hello's echo counts the packets that arrived. The cost holds the loss that is statistically sure: the mean of up to five minutes, less two standard errors.
So traffic moves only for a difference that chance cannot explain. A tunnel is *lossy* once over 1% is sure, which takes about 25 packets at 20%, and 2,000 at 2%.

Hellos prove nothing about data. So when data is lost, the tunnel is sent *padding* of the same size, which looks like data to a firewall. That size is estimated in two ways, which padding tries in turn. Users' packets are never used for tests.
Padding also tests each tunnel that comes up, one whose traffic has left while it lost over half, and a node's other tunnels when one loses over half, so that those which fail together are found together. A node that has traffic also tests each idle tunnel every 7 s, with 500 bytes.

These tests take up to 43 kB/s. Once they have met a new queue for 0.5 s, or loss for 8 s, they take about 4 kB/s for a minute.

A lossy tunnel stays so, also across outages, until it surely loses less and 300 more packets have passed. That takes 4 to 15 s, and up to a minute after slight loss or on a narrow line. The cost falls in steps, so the routes that gain most come back first.

Loss from a known overload is not the tunnel's, but that excuses a loss of over half for only 4 s.

### Bursts of loss

Real paths lose packets in bursts, and a burst must not pass for a failure. So each end measures their mean length. Suspicion then takes 6 times as long as that, and suspension 20 times, up to 2.6 s.
Bursts are forgotten in about ten minutes, and excuse no silence once another node has lost the same neighbour.

A tunnel may be minutes from its first burst. So suspension also waits on a new tunnel, and for some minutes on all of a node's tunnels once two of them have had bursts.

### Relapses

A tunnel is trusted again as soon as it works, but only once. Each end keeps one record of its faults: suspensions, steps up of its loss, and stalls. A *stall* is a silence of 150 ms on a busy tunnel that is not full, and counts if such silences take over 1% of the time. A relay that crashes or stalls does so on all its tunnels.

| the tunnel | is | until |
|---|---|---|
| has had three faults, each within five minutes of the last | *priced*: traffic takes any way that is nearly as short | its term ends |
| has gone dark twice within 30 s, or for well over an eighth of its time | *shunned*: traffic takes any other way | it has worked for 6.5 to 20 s |
| has lost data again within 90 s of being cleared, and none of its padding | *barred*: it costs as much as during that loss. From a loss of a quarter, its senders also treat it as a dark path, and test it before their flows return | its term ends, or padding is lost too |

The *term* is 30 s for the second fault, and doubles with each one that follows a term, up to 8 minutes. A price lasts at least twice the time between the last two faults. A fault during the term starts it again. A tunnel that has just stalled, or is priced for that, is pinged in every tick, so that further ones are seen although its traffic has left.

`neap peers`, `neap why` and `neap map` show such a tunnel as *relapsing*, and the alert `NeapPeerFlapping` names it.
