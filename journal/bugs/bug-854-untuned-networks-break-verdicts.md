# Bug 854: untuned networks break a verdict

Found by the independent check of the promises at the brief's size, made by a model that had not written the code, in the simulator. **Partly fixed.**

**How it showed.** `tidewell-churn` had 7, 174 and 301 flaps on seeds 81 to 83, where 0.3.0 has 0, 15 and 130. Other networks had a few flaps, or slow or stuck flows.

## The flaps under churn

**Cause.** A spell of delay takes a site's routes off a trunk, and their holds keep them away when it is over. Some unrelated fault is then mended on one node's way round. That node's window opens, and it returns to the trunk.
Its updates said "mended", so they invited all its neighbours, whose paths the mend never touched. Those moved in spite of their holds, mostly in two steps. All five examples of seed 82 fit this, and we traced one.

**Fix.** "Mended" now describes the path in use, and not the node's window. The mark is dropped when the route moves to a neighbour that did not invite it, or when a neighbour's gain comes without it.

| `tidewell-churn`, one run each | flaps, seed 82 | seed 83 | p99 excess from 30 s, seed 82 |
|---|---|---|---|
| 0.4.0 | 174 | 301 | 1.73 ms |
| the node that moves drops the mark | 42 | not run | 1.83 ms |
| so do the nodes that hear of its gain | 3 | 11 | 1.77 ms |

Any change redraws these runs, and flaps come in clusters, so the middle row says little.
The first version also dropped the mark of a tunnel that had itself just come up. A test of routers caught the padding that this set off at their start.

**Cost.** The neighbours wait out their holds for that gain, as the promise asks.

**Test.** `a_gain_that_had_only_waited_for_a_neighbours_hold_lifts_no_other_hold`. Its scenario flapped in 6 of 6 draws on 0.4.0.

## A second pass

By a Claude model. All figures are of the simulator.

**A path that came back.** On seed 83, a site's routes were on hold beside a path that was 4% shorter. A node on it paused for 0.3 s, and its return invited them, though they then went round that node.
A route now remembers the best metric that its hold has kept it from, and a small gain that is no better lifts nothing. Seed 83 went from 11 flaps to none, in one run. The test is `a_short_outage_of_a_path_that_was_waiting_for_the_hold_does_not_lift_it`.

**A failed tunnel's new price.** Where all paths crossed one failed tunnel, the news that its price had fallen came by one neighbour first, and a route on hold took that for a repair. It now waits 0.6 s if the other path loses from 45% up too. The test is `a_new_price_of_a_failed_tunnel_that_all_paths_cross_lifts_no_hold`.

**A leaf that is far from the gateway.** A group's metric hid that a flow took 4.9 ms beside 1.5. The ingress now probes such a route every 3 s, if it is under 8 ms long and may end at a gateway without a tunnel to the leaf. The test is `no_flow_stays_slow_behind_a_gateway_that_is_far_from_its_leaf`. All three tests failed before.

**The search's flaps,** in 99 networks of 26,000 seeds. The counts are rough, since most were sorted by their last two changes.

| cause | networks | now |
|---|---|---|
| a false limit under a thin load | 20 | [bug 1027](bug-1027-a-false-limit-lifts-holds.md) |
| a route counts its own new flows, and the judge takes off those that others have ended | 15 | open |
| a move finds a hole or loss that nothing had met | 13 | open |
| a failed tunnel that all paths cross | 6 | above, and [bug 1051](bug-1051-an-unavoidable-loss-lifts-the-hold.md) |

With bugs 400, 732, 733 and 1025 to 1028 fixed, and a change to relief, the 20,000 seeds from 20,000 failed Repair in 8 for 10, flapping in 65 for 71, and Locality in 96 for 107. None of those differences is beyond chance, and that build still had [time on the wire](bug-81-flows-stay-slow.md#a-third-pass).

**Two proposed cures gained nothing,** in further draws of the networks that had failed.

| cure | without | with |
|---|---|---|
| No repair gives the hold back, and a suspension of under 2 s opens no window as it ends. This is cruder than the proposal, which needs a mark on the wire | 22 of 99 flap | 23 |
| a segment in any hello | 61 of 174 break Locality, and 6 flap | 62 and 5 |

The first cannot help where a route on hold meets the false suspension, since leaving is already the flap. The second had been undone because relief stuck in 5 of 80 runs of one scenario. That scenario sticks in 6 of 150 without it, so that was probably chance.

**Repair's failures** among those seeds:

| seeds | cause | now |
|---|---|---|
| 29613, 9800822 | an excused loss was never tested | bug 1025 |
| 9803793 | a narrow hole beside two wide ones | bug 1026 |
| 29679, 31918, 9804219 | a new fault puts the flow back on a failed tunnel for 0.3 to 3 s, and the judge counts from the first time | open |
| 27725, 32782 | a loss of about half, beside a way that is or has just been as bad | open |
| 33615, 36386, 9805106, 30823 | a move onto a tunnel whose loss nothing had shown yet | open |
| 26403 | a false suspension, of untraced cause | open |
| 21067 | untraced | open |

**`bursts`** flapped on 4 of 18 fresh networks before these fixes, none of which aims at them: a first burst at 12 s, a burst of over 1.8 s, a false policer, and an overflow on the way round a suspect tunnel. One `world-1000` kept every verdict then.
On the fresh seeds 301 to 320, the same nine networks flap before and after, and two have stuck flows. The swings of seed 315 rose from 2 to 19, which is untraced. `shared-fate` kept every verdict on those twenty. That build had yet to bound [a grave suspicion's way round](bug-400-a-cut-passes-for-a-burst.md).

## Still open

| breach | what is known | expected failure |
|---|---|---|
| the last flaps under churn | Seed 82 still has 3, which are untraced | none of its own; `no_route_flaps_under_a_steady_load` |
| `bursts`, seed 82: a severe flap | a spill 13 s after a change of the next hop, under a light load. Why its hold yielded is untraced | none of its own; `nor_does_a_long_burst_that_nothing_foretold` |
| `shared-fate`, seed 81: a slow flow | two of its route's changes, a minute apart, left it on a long detour. Why it got no room is untraced | none of its own; `no_flow_stays_slow_because_the_best_path_opened_just_after_its_move` |
| routes flap as a group closes | only leaves join its gateways | `no_route_flaps_when_a_group_closes` |
| `world-1000` on seeds 81 to 83, and `tidewell-faults` on 81 | not run again | |

**The search at f7b377cc.** Seeds 12100000 to 12120000 were not used in tuning.

| networks that break | Repair | flapping | Locality | no herding |
|---|---|---|---|---|
| 0.4.0 | 5 | 74 | 112 | 457 |
| f7b377cc | 2 | 56 | 124 | 457 |

The two that break Repair, 12110561 and 12115017, are not traced.

## A third pass

By a Claude model, in the simulator, on about 10,800 seeds from 20,000. The causes are model-labelled, most from the routes' changes and the links' beliefs.

| Locality's 57 | networks | now |
|---|---|---|
| a false or stale limit on the faster path | 14 | see [bug 82](bug-82-flows-stay-stuck.md) |
| a relay's wait of under 4 ms | 7 | [bug 1096](bug-1096-a-relays-short-waits.md) |
| time on the wire, or a short queue | about 6 | open |
| a bulk flow in its own queue | 6 | open |
| a move after its gain had gone, or a second too soon | 3 | bugs [1092](bug-1092-a-move-outlives-its-gain.md) and [1093](bug-1093-a-move-just-before-the-best-path-reopens.md) |
| others, many of them a hold that began while the best path was still priced high | about 21 | open |

Of 24 networks that flapped, five moved onto a fault that nothing had met ([bug 1091](bug-1091-a-fault-on-an-idle-tunnel.md) covers two), and two met [a fault of the simulator](bug-1097-phantom-loss-in-the-simulator.md).

**The two seeds that broke Repair.**

- In 12110561 an uplink falls from 1,000 to 5.4 Mbit/s, and other people offer it 730. The node's other tunnels share it, and the flows are dark until its rate is back. This is [the collapsed uplink](bug-85-shared-uplinks.md).
- In 12115017 a flow leaves a hole within 1.7 s. Eleven seconds later its way round is suspended for a spike of delay, and it crosses the hole for 0.8 s. The judge counts from the first time.

**A sudden flood that fills a deep queue** cannot be told from a one-way cut until its first packet arrives, 1.5 s later. Only waiting that long on every tunnel would spare it, so that stays.
