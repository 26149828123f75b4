# Small shared ports, and queues that grow slowly

**Problem.** On `ports` each node's long tunnels share a port of 60 or 120 Mbit/s with other people, and lumpy sessions fill it. The games' p99 excess was 44, 4, 58 and 28 ms on seeds 1 to 4.
Changes to the hold, the headroom and the tolls had done nothing, so we read traces of the worst seconds instead.

The games were not waiting for a move. A port that is overloaded by 2 to 5% builds its queue over seconds, and the detector took no delay under 120 ms for proof, because jitter can look the same.
All that time the queue stood in the underlay, where light flows cannot pass heavy ones. Once the tunnel was paced, they waited no longer.

## Options

Each figure is the mean `overall` p99 excess over seeds 1 to 18, on which we tuned.

| build | p99, ms | Gbit lost | kept |
|---|---|---|---|
| 723cb1e | 29.3 | 0.07 | |
| before these changes | 26.4 | 0.09 | |
| a queue that grows by three times its largest step is proof | 14.8 | | yes |
| that, with hellos hurried from the first hint of a queue | 11.8 | | yes |
| all that was kept, here and below | 12.0 | 0.06 | |
| that, counting a queue as ours whenever we send most of what passes | 12.3 | | no |
| that, pacing to what other people seem to leave | 12.8 | | no |
| that, without filler | 10.9 | | no: routes flap |

Smooth growth counts only on a link whose load is not light, and not after a trial has found the delay to be somebody else's. Without those two conditions a path that slowly grew longer was paced.

## The same detector behind a site's uplink

Of 72 networks of `site-uplinks`, 9 were not calm within 10 s, and 7 of those stayed so for long. With 723cb1e it was 30 of 36. In the long ones an idle tunnel granted room on the full uplink:
it has one hello a second, and the other tunnels' paces had emptied the queue before its second. Now one queued hello closes an idle tunnel, which left 6 or 7 networks, 2 of them long.

These gained nothing: doubting the room of lines that are known only roughly, closing a tunnel when a long train's delay rises, letting lower bounds lapse, warier grants, and closing for 8 s instead of 4.
Dropping the extra hello on a growing queue made it 13.

**Filler is what breaks the aim of 250 kB/s.** Behind a stage that is 85% used, 34 of 36 networks pass it for a second or more. Without filler none does, and all are calm, but the last minute's p99 is 81 ms and
ten networks break Locality, since room is then never proved. So filler stays, and is sent only when a detour asks for room.

## A limit that walked down

On real machines, among faults, a tunnel's limit fell step by step until it dropped traffic that fitted. We found two ways for that to happen.

| cause | cure | effect |
|---|---|---|
| After a stall, what passed is only what was offered, and each passing queue moved the limit 2% towards that. | A passing queue leaves a known limit alone. | 222 to 215 failures in 1,500 seeds with hosts; 158 to 162 in 4,000 without. Both are noise. |
| A fall of under 12% did not count as a move. So the limit kept its age, its next test was seconds away, and the next fall came first. | A fall of 4% is a move, and is tested at once. | see below |

The test for the second has a delay that climbs by 12 ms and falls back every 1.6 s, under a load of 91%. Each climb looks just like an overload of 2%. Of about 29,000 packets, on five seeds:

| rule | lost | limit at the end, of 20 Mbit/s |
|---|---|---|
| as it was | 1,689 to 5,378 | 13.0 to 16.2 |
| falls add up, and 12% in all is a move | 369 to 1,777 | 17.6 to 19.6 |
| a trial's finding without loss is a move | 302 to 536 | 18.6 |
| **any fall of 4% is a move** | 302 to 667 | 18.5 to 18.6 |

The last two are alike, and the last is simpler. Neither changed `ports`, `varying-line`, `copies` or the search by more than their noise.

## A lucky train

One of four unseen seeds of `cross-traffic` ended in a full queue, which 723cb1e never did. Other people take 180 of 200 Mbit/s there, and our flows keep asking for the short way, so it gets a train every 5 s.
About one train in a hundred showed 38 Mbit/s left and could not rule out more, and the room rose to that at once. On 96 seeds:

| a later train | seeds not calm | mean p99, ms |
|---|---|---|
| gives back all the room that it shows | 10 | 28 |
| that, and one that surely met other traffic lowers the room again | 10 | 28 |
| moves the room half way, up or down | 0 | 20 |
| **gives back half** | 0 | 20 |

The search had 160 failures in 4,000 seeds before, and 159 after. We had looked only at the reference seed of this scenario, and its last minute.

## On real daemons

The nine small cases of trouble ran three times each on 4e715d1, side by side on one machine. Seven passed each time; the line of varying rate only just, at 76% of the bare line.
The case of steady CPU quotas passed twice, had its rig disturbed once, and passed again on a quieter machine. The case of four sites' uplinks had its rig disturbed three times.
On the quieter machine it passed twice and **failed once**, losing 5% until the end without a flap. That looks like the simulator's networks that stay full for a hold, but we did not trace it.

The four cases that put each daemon in a cgroup remove it at once after SIGKILL. That fails while the [keeper](restarts.md) lives, so they ran with a wait of 4 s there.

## Wrong guesses

- **That light flows wait because heavy ones are slow to move.** They wait because nothing is paced yet.
- **That the first cure was the whole of the walk.** We wrote the test to confirm it, and the test failed with the cure in place.
- **That a route which has gone round a suspect link should be barred from granting it again.** That cut swings from 29 to 24 of 1,500 seeds with hosts, but a false alarm then strands traffic on a narrow way round.
- **That loss in bursts explains the flaps on troubled hosts.** It is in 44 of 95 such seeds. But opening no window for loss at all only took the severe flaps from 65 to 56, and telling bursts apart took them to 60.
  In about half of the 95, the second change is a move off an overflow, which the judge does not excuse. In a quarter it is the return of a link that a stall had suspended.
