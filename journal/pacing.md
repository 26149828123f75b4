# Pacing, and bulk TCP in the market

## The problem

Test network: two sites, three tunnels of 200 Mbit/s (48, 51 and 58 ms; 150 ms buffers), 120 games and 12 TCP flows.
Without pacing the simulator gave the games 150 ms of excess and 0.2% loss, with 570 Mbit/s of bulk. No route can help,
as TCP fills whichever tunnel it is given.

## What was built

A flow queue (RFC 8290's scheduler) behind a pace of 98% of the learned capacity. In the simulator the games' p99 excess
fell to 2.1-2.8 ms with no loss, for 553 Mbit/s of bulk (five seeds, measured at 97%). Of 1,500 random fault schedules,
60 broke a promise without pacing and 19 with it.

## Wrong guesses

**That the gauge would see TCP fill a tunnel.** It learns from a queue that grows or loses packets, and the simulator's
bulk flows obliged. Real TCP (BBR here) is clocked by its acknowledgements: the queue jumped and stood, with little loss.
The link's distance followed it from 48 to 93 ms, the swings passed for jitter, and no capacity was ever learned: p99
excess 137 ms with the pacer built and idle. A standing queue and a longer path cannot be told apart by watching, so there
is now an experiment (`link/trial.rs`). It needs bulk traffic, because pacing on a guess must never cost a game a packet.

**That a lasting price would do for bulk.** The first version priced a shared tunnel by its number of flows for as long as
they stayed. It rested in the simulator. On real daemons, games that had left in the first unpaced second never came back,
as the prices had levelled the three tunnels: median excess 10.8 ms, the longest tunnel's. The price is now a short call,
and the median was 3.9 and 4.6 ms in the next two runs. The cost is that idle routes follow each call.

**That the test for foreign loss was safe beside a pace.** It forgets a capacity when load falls and the share lost does
not. It worked out the earlier delivery as load times the share kept, which is far too high while a deep buffer is
still filling. A pace then cut the load, the test fired, and a six-fold overload passed for 83% loss on a 930 ms link for
good. It now remembers what was really delivered.

**That a probe would always hear of its own overshoot.** One stopped exactly at the capacity with the buffer full, lost
every hello and so never ended. Lost hellos now end a probe.

**That load just over the capacity could be left alone.** Tolerating 105% made a 104% load swing the tunnel's queue
between 0 and 12 ms every two seconds. Only load that fits is spared now.

## Light flows that starve the rest

Sparse lines skip the turn among the old lines, so a crowd that overfills the pace keeps the fresh list from ever emptying. On real daemons
a flow of 60 packets a second got none of 187 through in 3 s. In the queue's tests, at 1,000 packets a second, such a flow got nothing for 5.8 to 5.9 s of 6.

Old lines now get a share, but only those that have waited 100 ms, and only once fresh lines have had 100 ms to themselves. A few bulk flows thus
cost light ones almost nothing. Many bulk flows are always overdue and take the whole share, so it must be small:

| share | longest gap of three heavier flows beside crowds of 1.3 to 8 times the pace | light load of 93% beside 50 bulk flows: lost of 2,611, longest wait |
|---|---|---|
| none | 6 s, the whole run | 0, 31 ms |
| 1/8 | 0.45 s | 248, 100 ms |
| 1/16 | 0.35 s | 22, 100 ms |
| **1/32** | 0.65 s | 0, 52 ms |

Beside a crowd of 45 times the pace the gap is 2.6 s.

One run with 1/32 lost 26 light packets at a load of 80%, with no long wait. Equal TCP lines that ignore drops creep up together, each being at times under the mean,
until the queue is shut to all. A TCP backlog now stops at one and a half depths. Doing that to every backlog lengthened the longest gap above to 1.5 s.

## Choices not measured against each other

- Bulk is told by protocol, not by how a flow answers drops. An unresponsive flow 1% over its share and TCP on a short path
  lose about the same share of their packets.
- Probes are slow ramps, not BBR's 25% pulses. A pulse one hello long would put 50 ms of queue in front of the games.
- The market is shown a newcomer's fair share as room. With the true load, a tunnel that one TCP flow fills would have
  no room for a second, and any tunnel with bulk on it would shed for ever.

## What it costs

A paced overload drops at once what the tunnel's buffer would have held. Over five seeds each, total loss in the simulator was
27.9 Gbit against 26.7 for a herd, and 11.6 against 10.3 for a funnel, which calmed 0.4 s later.
A 25% overload with no other path loses 22% and not 20%.

## On real daemons

The first runs shared their machine, and the daemons waited for a core 3% to 36% of the time. The tunnels' own queues
stayed at 1 to 2 ms at 97% load. The games' delay was then the daemons' wait for a core: last-minute p99 excess of 41, 50,
51 and 127 ms, loss of 0.4% to 1.5%, and 386 to 466 Mbit/s of bulk. The least starved run lost nothing after the first
two seconds of TCP. Two faults showed:

- Stalls at the far end read as loss that is not ours. The capacity was forgotten, and the buffer was full for 2 s until a
  trial found it again. The capacity from before the episode now stands; see [capacity](capacity.md).
- A tunnel's only TCP flow moved to a crowded shorter one and left it empty. The likely cause is BBR's pause of 200 ms in
  every 10 s, which makes it look light. A route's rates became the larger of its last two measurements.

A further run of 112 s, with a wait of 12%, gave a p50 excess of 1.3 ms, a p99 of 21.7 ms, 0.13% loss, 484 Mbit/s and no
move in the last minute. Its one sampled burst of loss came with the receiving daemon shedding a backlog. The tuned babeld
gave 150 ms, 161 ms, 12% and 297 Mbit/s.

## It was the lab

With six cores to itself the run still gave a p99 of 47 and 53 ms, and 0.2 and 0.3% loss, with two cores idle. We looked for long waits
for a core, and a scheduler trace had none over 16 ms. The loss was the daemon shedding a backlog of some 50 ms. Our reading is that a forwarding
thread on the core of a real-time shaper, which was 60 to 80% busy, got less than it needed in many short waits. Keeping the two
apart, and changing nothing else, gave 5.2 ms and no loss. The lab now does so itself. A first attempt moved the shapers but not the daemons: 59 ms and 1.5%.

Every run of 300 s since then, in order:

| code | p99 excess, ms | loss | bulk, Mbit/s | moves in the last minute |
|---|---|---|---|---|
| bulk called away by a price | 4.6, 5.4 | 0, 0.04% | 489, 493 | 0, 0 |
| bulk invited | 11.7 | 0 | 490 | 4 |
| and a tunnel counted full through a lull | 7.1, 11.5, 19.7 | 0, 0, 0.16% | 488, 488, 481 | 1, 3, 2 |

In the run that missed, all the loss that we looked at was shed by one daemon, which took 300 Mbit/s on four cores that it shared with seven others
and the TCP stacks. A p99 near 11.5 ms is probably games on the longest tunnel, 10 ms away.

Invited bulk does not come to rest on real daemons. BBR's flows pause together every 10 s, and a tunnel then carries 10 to 40 Mbit/s for
0.4 s. We guessed that surveys saw room in those lulls, and hid them. That alone changed little: 11 and 14 moves in a run, against 14. The flow's own
rate, if measured in a lull, is the other suspect.

## A late daemon lowered its own pace
In a real run of faults on 150 nodes, loss went on for 8 s after a cut that the simulator took with none, and flows that had been repaired
went dark again. Counters by the second showed one daemon dropping 500 packets a second from a queue whose load was 6 of a pace of 10.4 Mbit/s.
Its timers were running late just then. The queue made up at most 1.5 ms, so a daemon that gets its core every 5 ms passed under half of its pace.

Without bulk TCP it now makes up 20 ms. A burst that long fits the tunnel's buffer better than a drop suits a game. Beside bulk we kept 1.5 ms,
since TCP yields and the burst would delay the light flows; we did not measure the other choice there.

| 150 daemons on 12 cores | outage p99, s | broken |
|---|---|---|
| before, the first cut only | 4.65 | |
| after, the same, twice | 0.52, 0.38 | |
| before, all seven faults, with outage probes that began 0.3 s early | 58 | repair, flapping |
| after, all seven | 0.78 | nothing |

The last pair differs in the probes and in the host's load as well: the daemons waited for a core 9% and 1% of the time.

## Senders first

With one level of turns, a sender with 2,000 ports had 99% of them, and another's games got no more than each of those ports. Turns now go to senders, and then to their flows.
On real daemons in `port-flood`, a ping from the games' node lost 2 of 2,742 packets.

Strict turns between senders have a trap: a host whose games fill 80% of a tunnel would get a sixth of it beside five hosts with one download each, though admission counts
on bulk making way. So light flows still go first, whoever sent them, until traffic that is not bulk overfills the pace. Weights for senders without bulk, and a strict
priority for all that is not TCP, were set aside on paper. No one weight suits every number of senders, and a priority lets one UDP flood starve everyone's TCP.

The simulator's first model of this raised a sender's level to that of light flows, and passed more than the pace: `replicas` delivered 599 Mbit/s where 558 fit. It also hid that
small bulk flows went ahead as light ones in the real queue.

**Heavy UDP met the same trap.** On real machines, fourteen flows of 1 Mbit/s lost 14% for minutes beside idle paths. Some 8.5 Mbit/s of them shared a tunnel of 10 with another sender's TCP, which kept its 3.5.
Admission saw a firm load of 85% and moved nothing. The simulator hid it, since its TCP always makes way. There were two cures:

| cure | verdict |
|---|---|
| Count bulk as firm load while other packets are being dropped | Not built. The drops end after the move, the room shows again, and the flows come back a minute later. With no other path it cures nothing. |
| Beside bulk, serve all that cannot slow down first, while that fits 97% of the pace | Chosen. It makes admission's assumption true, and is what a bare line does. A flood still gets only its share. |

The price is that UDP at 95% of the pace leaves TCP 5%, where it had half. A test had pinned that half, and now pins the new shares on both sides of the line.

QUIC is told by what its packets look like, since a queue that starts late has missed the handshake. It was tested with made-up packets, and not with a real QUIC stack.
The probes and the trial of the sections above have been [replaced](capacity-left-for-us.md).

## Making up all of it

A relay with 3% of a core forwarded 29 Mbit/s whole. After a dip of its tunnel it was paced, ran for a few milliseconds in every hundred, and made up 20 ms each time. It lost 80% for the remaining 40 s of the run,
and its probes never lifted the limit. It now loses 0.8%, none of that in its queue, and the limit is gone within 5 s. Each is one run, on a busy machine.

Credit alone is not enough. What waited through a stall would be dropped for its age, so a packet's wait is taken as of when it should have left. And a stall that finds the queue empty leaves its packets in the kernel.
A socket's timestamps would show that, but the TUN device has none. So an emptied queue asks for one more turn 20 ms later, and sees how late that comes.

We first made it all up beside bulk too, and landed that before measuring it. A full line cannot win idle time back, so the burst stood in the line's buffer.
These are pings beside four CUBIC flows on 50 Mbit/s, with the daemon stopped for a moment after every 200 ms. Each cell is the range of three to nine runs of 20 s, on a busy machine.

| beside bulk | stalls of 10 ms: median, p99 in ms | stalls of 50 ms: median, p99 | TCP with those, Mbit/s |
|---|---|---|---|
| 1.5 ms are made up, as in 723cb1e | 0.3-0.4, 8-10 | 0.3-0.4, 47-49 | 35 |
| all is made up | 6.4-6.6, 18-19 | 28-29, 85-86 | 37-38 |
| all, if any of the pace lately went unused | 0.3-0.4, 9-10 | 0.4-12, 49-90 | 34-35 |
| **all, if 100 ms of it went unused** | 0.3-0.4, 8-11 | 0.4-0.6, 48-50 | 35 |

Writing every stall off would leave bulk under a tight quota with a few percent of its pace. So at most a quarter of the time is written off, and the rest is made up.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

Policers, shapers and other people's traffic let a train through, so lasting loss or a growing queue starts a trial. If the congestion then ends, it was ours, and what got through is the **limit**.
If it only eases, other people share the line, and the two loads tell how much they take. If nothing changes, the loss or delay is the path's own. 

Sending less delays games. So where a line with room loses packets without a queue, the trial first sends more. A policer drops all of the extra load. If the share that is lost stays the same, the loss is random, and nothing is held back.

### Evidence has ranks

A train gives the first estimate of a line. A limit that traffic has met, or that `bandwidth` gives, goes only once more has passed than the limit and a token bucket can explain.

| what is known of the bucket | what refutes the limit |
|---|---|
| nothing | a load that passes 2.5 s' worth over and above it |
| two ramps have spent about as much before they met the limit | twice that much |
| there is none: a train passed no faster than the limit, although the line had rested for a second | two faster trains, 2 s apart |

Other congestion says nothing of the bucket, since it may be only a stall of some host. For the same reason a limit that a lower one has replaced stands again if that one is refuted.

Traffic that presses on a limit gets a ramp at least every 30 s. While a limit keeps out flows that ask for room, dummy packets make up the ramp's load, and give way at the first hello that meets a queue. A new limit under a sixteenth of the line is also tested so in its first minute.

A limit stops pacing once nothing has run into it for a minute, or the packets have become half as large again, since a line may be limited in packets. After ten minutes it rises by 4% in each minute in which it keeps flows out, until traffic meets it again or it is half as high again. A `bandwidth` does not rise so.

One from `bandwidth` or the state file paces nothing until the tunnel has queued. A stored one that no traffic or train has borne out is dropped as soon as lost traffic has no other room.

### Shared queues

Two tunnels share an uplink if each one's train delays the other's hellos, or if they meet the same congestion. They then have one capacity and one pace.
Behind a shaper no train is felt. Tunnels that have jammed together are joined there once one of them passes more than its share, and the sum of their shares is the limit.

A standing queue that a tunnel's own load does not explain belongs to something shared, so the tunnel grants next to nothing for 4 s. When several of a node's tunnels are jammed together, none is blamed, since a longer path through the same queue would only add to its load.

### A host that cannot keep up

A daemon that falls behind drops data from its fullest receive queues, sparing packets that are much smaller than the flood's, and says so in its hellos.
If that recurs, the sender paces the tunnel to what the host took, and detours the excess. That pace ends 10 s after the last drop, and the cost does not change.

A host that stalls far more than its neighbours, as under a CPU quota, slows the bulk flows on all its tunnels until the stalls end. They then get their whole rate back once, and stay slowed only if that brings the stalls back.

### The pace

Traffic goes through the daemon's queue from 80% of the capacity on, and is held back only once there is a limit. The pace falls by up to a quarter while the tunnel queues. Traffic other than bulk is not held back while it fits the limit.

Two rules keep light flows out of the tunnel's own queue. Bulk makes way for each train. And a line of under 20 Mbit/s that is over half full is fed at most 4% faster than it sends, for as long as the load fits it.

Bulk flows yield to other people's traffic, down to an eighth of the line. Other traffic does not, but no more than 1.6 times what gets through is sent, so our own load never makes a tunnel pass for a failed one.
The daemon's own drops count towards a tunnel's load, and never towards its loss.
