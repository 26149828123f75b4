# The features of 0.5.0, checked together

The kernel's relay, sealing from end to end, found tunnels, pools, rules about paths and the fleet's SLA had each been tested alone, mostly by their authors. [The check of all promises](check-of-all-promises.md) knew only the first two. A model that wrote none of them took the promises from the manual, and gave the check a second timetable.

```sh
taskset -c FOUR_IDLE_CORES scripts/check-promises NEAP_OF_D18E2F61 SEED --together    # eight minutes, as root
```

## Why a second timetable

| option | outcome |
|---|---|
| Add the features to the first timetable | That changes a fault test's workload, and its earlier runs could no longer be compared. Its witness also takes every listed tunnel for one that any flow may use. |
| `scripts/mixed-fleet` | It compares total loss between builds, and cannot say that one flow lost nothing. It was not run. |
| A second timetable with the same clients, shaper and witness | **Used.** The first keeps its workload and limits. |

`scripts/promise_check/together/workload.py` has every number. Fourteen listed daemons and three members of a pool carry 54 uneven UDP flows and two TCP connections, beside the witness's 44 flows. Two relays are each behind a NAT. The kernel's tbf narrows two lines to 4 Mbit/s, and 5.4 are offered to them. The fastest way from site a to site d is metered, the next leaves the region, and the slowest crosses the full lines.

| seconds | what happens |
|---|---|
| 20 to 90 | Each node is upgraded from d18e2f61, under a policy of format 1. Halfway, format 2 must be refused. |
| 92 | The fleet changes to format 2 and begins to seal. |
| 122 | One policy adds the rules, `[discover]` and the pool. Two servers join. |
| 150 to 230 | Nothing happens, but that tunnels are found. |
| 230 to 318 | In the seed's order come a cut, a relay's pause, an end's restart, and a gateway's death with an empty disk, during which a third server joins. The tunnel between the NATs is cut, and a member leaves. |
| 318, 340 | For 12 s only the metered way is left, and then only the way out of the region. A member crashes and loses its disk. |
| 362 | For 12 s a line damages sealed packets so that the hop's checksum still holds. It repeats a tenth of its messages all through the run. |

A sealed packet has the same tag on every hop. So the shaper follows each of about a million packets exactly, and judges loops without asking any daemon. It knows a flow's rule by the size of its packets.

**Not checked:** IPv6, `interface` tunnels, exits, anycast, drains, a node that poses as another, closing found tunnels, a partitioned or full pool, rules beside nodes of d18e2f61, going back, and any speed or scale. There is one shaper's rate and one bucket. The witness covers only the twelve nodes of the four large sites.

## Each check can fail

Every run forges its own record once for each check that held, and is invalid if the forgery passes. Two runs had real faults as well.

| planted in the product, all in one build | what the check said |
|---|---|
| The kernel's lease lasts 1.5 s | The paused relay sent 2,307 packets, for 1.499 s. |
| The ingress forgets `never` | Four messages of a backup's size crossed the metered tunnel. |
| `within` admits a tunnel with one end outside | 222,541 messages were out of the region. |
| The fleet's SLA counts 95% of the losses | It said 13 of 14 lost packets, and 5 of 6. |
| It marks no row as partial | The dead node's site was not marked. |

With `--control` the fleet has no sealing, rules, found tunnels, priority or protection, and its daemons are killed instead of stopped. Eleven checks then failed as they should. Two of those failed only because there was no sealed packet to look at. The game's check still held, since the game had room without priority, so only its forgery shows that it can fail.

## Runs on a crowded machine

These ran 8186ed0e on six cores of a machine with a load of 50 to 200. **None is valid,** since a core kept a program waiting for over 50 ms in each. The counts are as the check stood at the time.

| timetable, seed | longest stall | held | not held |
|---|---|---|---|
| first, sealed, 1 | 96 ms | 22 of 24 | Games were late, in the same six seconds as those on idle lines. The SLA's gaps failed by a fault of the check. |
| first, sealed, 2 | 204 ms | 24 of 24 | |
| first, unsealed, 3 | 95 ms | 23 of 24 | A game's p99 was 23.9 ms over its least. Two thirds of its late packets were in one stall. |
| together, 1 | | | There was no verdict. `neap apply` rightly refused a rule, as the rig had given the tenant addresses outside its region. |
| together, 1 | 3,048 ms | 28 of 31 | The stall lost 3 s of most flows, which broke two checks. Packets waited 2.2 s in one restart. |
| together, 2 | 318 ms | 30 of 31 | Two thin flows lost 27 packets on the full lines: 3 as new load came, and 24 in the stall. |
| together, 3 | 208 ms | 31 of 32 | The SLA gave one minute of a 3 ms path a p99 of 4.3 ms, where the client saw 7.5. |
| together, 4 | 82 ms | 30 of 32 | The witness could not tell one tracer from other traffic. The region's check failed by a fault of its own. |
| together, 5 | 736 ms | 28 of 32 | Five flaps and a protected flow's 7 lost packets followed stalls. One flow of the witness's had no lasting path for 53 s, which held two stalls and two more faults, and was not traced further. Packets waited 2.1 s in one restart. |
| together, 1, control | 160 ms | 20 of 32 | The eleven above, and a flap after a stall. |
| together, 3, planted | 59 ms | 26 of 32 | The five above, and a p99 of 4.5 ms where the client saw 5.2. |

The witness calls a packet that is over 2 s old a breach of safe restart. In both cases the new daemon took 1.5 to 1.8 s to bring its first tunnel up, and the packets had waited for it. A policy once took 9 s to leave its first node, which had already logged it as in force. The guess for all three is the kernel's lock on network devices, which other tests were using hard. That was not confirmed.

### What changed in the check after a failure

No limit, rate or time changed. Another model was asked to review each change.

- **The SLA's gap.** `neap sla` no longer calls a gap proven beside lacking minutes, and the first timetable read that as 0 ms. It now holds the measured gap to the same 50 ms.
- **A confined tenant has no room.** Its flows out of site a were first asked to lose nothing, though their rule leaves them only the full lines. They must still lose nothing until the rule comes, and the check of herding judges them from then on.
- **Sizes can mislead.** Seven messages between two nodes abroad had the size of the confined tenant's, though none of those had crossed the border. What they were was not found out. The check now counts only lines that cross the border, as any trespass must.

## The rolling upgrade

Each node was stopped and started again as the new release, 5 s apart and in the seed's order. These are the eight runs above that had the true build and an upgrade's record.

| flows with a second path | lost in a run |
|---|---|
| on paths with room | none, of 95,526 packets in each of five runs and 41,400 in each of three |
| games on the full lines | 0 in five runs, and 2, 7 and 8 in the others |
| bulk UDP on the full lines | 68 to 250, which is 0.1 to 0.5% |

**So an upgrade loses nothing where there is room, and does lose packets on full tunnels.** When a full line's gateway stops, its traffic first takes the other narrow line, and overflows that for about half a second before it is moved on. A longer way with room was there all the time. With kills in place of stops, the paths with room lost 403 packets.

## NAT to NAT and the fleet's SLA, tried apart

One run had 50 packets a second each way between the two NATs, whose direct way takes 3 ms and whose relay takes 61.

| event | lost each way | direct again after |
|---|---|---|
| The fleet starts. | 0 | 30 s |
| One end restarts. | 0 | at once |
| One end is killed, and loses its disk. | 31 and 0 | 40 s |
| Both NATs forget their connections. | 35 and 55 | 10 s |
| One NAT takes another port. | 10 and 11 | 10 and 25 s |
| Both relays die. | 0 | It stayed direct. |
| Both NATs take random ports. | 13 and 15 | It stayed on the relay, as the manual says. |

`neap sla --fleet` gave clear errors for an unknown tenant and for a span that is backwards or in the future. With a paused node it took 11 s, named the node and exited with 3.

**Bug 1640.** After an upgrade the fleet's SLA counted a whole hour before a node's first record as lacking, so a fleet that was seven minutes old lacked 65. It was mended in 5134a603.

## After the last fix

These ran the release build of 0.5.0, with the code of 9392e95b. Five runs went side by side, on six cores each.

The first five began just as another experiment saturated all cores for 107 s, through the whole upgrade. All were invalid, and daemons waited for a core for 15 to 53% of their time. They show what a starved host does to an upgrade.

| timetable, seed | held | not held |
|---|---|---|
| together, 1 | 29 of 32 | The upgrade lost 9,715 packets on paths with room, others waited 3.1 s, and one route flapped. |
| together, 5 | 32 of 32 | |
| together, 6 | 28 of 32 | The upgrade lost 3,736 on paths with room, and the later changes some hundreds. After the experiment, a restart lost 38 of the confined tenant's on the full lines, and one median was 0.6 ms over its limit. The shaper was 13 ms late at p99. |
| first, sealed, 1 | 24 of 24 | |
| first, unsealed, 3 | 15 of 24 | The upgrade lost 4,888 on paths with room, and flows were dark for up to 14 s. Games, protection, flapping, safe restart and the SLA's median failed too. |

In the last the witness also reported a loop. Its raw record shows two honest tracers: one waited 0.24 s at a relay, and was joined with the next, which took another path.

The same five were then started once more, for that reason alone.

**None of these is valid either.** The shapers were 2.5 to 5.5 ms late at p99, and cores stalled for 77 to 111 ms. In the two runs whose times were looked at, a flow on idle lines was late from 170 to 190 s, which points to the machine. So no valid run of this check exists for 0.5.0.

| timetable, seed | held | not held | the upgrade lost, with room and on full lines |
|---|---|---|---|
| together, 1 | 27 of 32 | Herding, as below, and the game beside it. Flows with room lost 333 packets from 176 to 201 s. One median was 0.5 ms over its limit. The witness could not judge loops. | 0 and 97 |
| together, 5 | 30 of 32 | The game's p99 was 42 ms over its least. One minute's p99 in the SLA was 17% low. | 0 and 54 |
| together, 6 | 29 of 32 | The game's p99 was 67 ms over. Two minutes' p99 were 13 and 15% low. One flow with room lost 19 packets. | 0 and 16 |
| first, sealed, 1 | 23 of 24 | Games' p99 were 28 to 53 ms over. | 0 and 160 |
| first, unsealed, 3 | 23 of 24 | Games' p99 were 26 to 48 ms over. | 0 and 245 |

With seeds 1 and 6 the witness also passed forged flaps, and with 6 a forged slow path, so those verdicts show nothing there. In all five no packet leaked or came twice, and no flow was dark for over 6.4 s. No sealed packet that the shaper followed looped or broke a rule.

**Bug 1641, which is open.** With seed 1, at 201 s, a3 moved flows from one shaped line into the other, as "a faster path had room". Its heavy flows then lost up to 86% for the 29 s until the first fault, and the log shows no further move. That is a move back into a full line. It came some 15 s after the machine's stalls, and the guess is that those spoiled a measure of room or capacity. It was seen once, and was not traced.

## After real time gave way

[One more fix](real-time-gives-way.md) followed. Its author ran the unchanged check twice on the release build of 1bd0f72a, with seed 1 and twelve cores each, on an otherwise idle machine. Both runs were invalid, as a core stalled for 94 and 67 ms against a limit of 50. The shapers were only 0.1 ms late at p99.

| timetable | held | not held |
|---|---|---|
| together | 31 of 32 | The witness could not judge loops, as it could not tell one of 11,436 tracers from other traffic. It reported no loop. |
| first, sealed | 24 of 24 | |

The games kept their delay in both, and bug 1641 did not come back.
