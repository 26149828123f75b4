# Repair failed in four seeds of the search

A loss of about half is mended in [loss in bursts](../loss-in-bursts.md).

**Found by** the seeded search at 0d14617.

| seed | the judge's wait | the flow was dark for | who was wrong |
|---|---|---|---|
| 7700198 | 25 s | 25 s | the daemon |
| 7700791 | 205 s | 0.2 s | the judge, which is mended |
| 7702329 | 14 s | 0.06 s | the daemon, but it is no breach of Repair. Open |
| 7702771 | 195 s | 0.9 s | the judge. Open |

**7700198.** Both ways round a ring had holes for large packets, and only one passed the flow. That way was better by two last resorts, which did not count as a repair.
So each node on it waited 4 s for the far shorter path that the map seemed to show, as the map's costs leave holes out. Six nodes waited in turn.

**Fix.** A route whose path has failed takes a less bad one at once, as far as its hold allows.

**Test.** `news_of_a_wider_hole_waits_at_no_hop`. Its flow waited 35 s at 0d14617.

**Cost.** Such a move asks for no room, like any repair.

**7700791.** A node died, and one of its tunnels got a hole while it was away. When it returned 204 s later, a flow fell into the hole for 0.2 s. The judge saw one unbroken failure of
that tunnel, and counted the wait from the death. It now takes the hole for a failure of its own. A flow that had met the hole before still waits from then.
`a_hole_that_a_node_comes_back_with_is_not_the_failure_of_its_death` shows both, and failed before.

**7702329.** Other people's traffic and a bulk flow filled a deep queue, and the daemon took the sudden silence for a failure. The flow was dark for 56 ms.
The judge blames any such spell on the flow's last event, here a start 14 s before, because the repair was then not for good. That rule is strict on purpose, and stays.

**7702771.** Other people's traffic offered the only tunnel 14 times its rate, so it lost 94% for three minutes, and the daemon once suspended it for 0.9 s.
By the promise that tunnel had failed. The judge counts only a tunnel's own loss as failure, so it held the ends to be connected, and applied the same rule.

**A ring that turns round on slow hops.** Of the fresh seeds 8800000 to 8801999, Repair failed in two at 0d14617 and in three after the fixes above. 8800586 and 8801107 failed on both, and had one cause.
When a long path turns round, each node needs a rank under the one before it, so it waits for a round trip of its own until a request has been relayed six times. That count allowed for long links, but not for
slow ones: a deep queue in the first seed, and nodes that had just restarted, and so spaced their segments, in the second. Each node then took 1.6 s.

A relay whose own route has just changed now counts three times for a repair, so the third node of such a row asks the destination. The waits over 24 draws of each seed:

| extra count | 8800586: mean, and draws that break Repair | 8801107 |
|---|---|---|
| none | 10.1 s, 13 | 4.5 s, 12 |
| 1 | 5.1 s, 0 | 2.1 s, 2 |
| 2, which is kept | 4.9 s, 0 | 2.1 s, 1 |
| 5 | 7.7 s, 3 | 2.1 s, 0 |

That first version broke `twins_at_any_distance_raise_an_alarm_a_minute_and_no_flood`, which I had not run: a quick turn sent 15% more in its busiest second, for no gain. So only a route that changed at least 0.1 s ago counts. With 0.25 or 0.5 s, one draw in a hundred broke Repair again. The figures here are of the first version.
The first guess was the doubt of bug 7, which a print of every request ruled out. Counting a busy host's spacing as length, or asking for a seqno after a second, was rejected on paper: a fleet that is short of CPU would then send every request to its destination.
`a_ring_turns_round_in_time_though_one_hop_is_slow` broke Repair in 113 of 200 draws before, and in none after. `tidewell-faults` raises 552 seqnos where it raised 15, with the same outages and control traffic. 400 simulated nodes on a busy host raise 7, where they raised 2.

**The other seeds that were examined,** from 8801193 and the 6,000 from 8810000, before that fix:

| seed | what happened | who was wrong |
|---|---|---|
| 8801193, 8810031, 8814350 | the flow is dark for 0.2 to 2.3 s in all, and the judge counts a late relapse from the first event | the daemon relapses, but no flow is dark for 10 s |
| 8815104 | the only way crosses a full queue of 2 s | neither: the promise assumes a second for the whole way |
| 8813665 | a tunnel that had healed was taken for lossy for 20 s more | the daemon |
| 8811190 | a shared uplink falls to a 150th of its rate behind a deep queue, and its links are taken for lossy and not paced | the daemon, as in bug 85 |

**The rate has not fallen.** With all of these fixes, Repair failed in 21 of the 20,000 fresh seeds from 9100000, and in 11 a flow was dark for over 10 s in all.

**Those 21 seeds,** sorted by a Claude model from each trace around its first breach. Only the first two kinds were shrunk to a scenario. Neither the judge nor the simulator was changed.

| seeds | what happens | who is wrong | now |
|---|---|---|---|
| 9114149, 9118852 | A tunnel loses all data for some seconds, and the load is suspected. Traffic returns to it from a dark path and passes, which lifts the cap on a loss that is still estimated at 100%. So it leaves again, every 2 s for up to a minute. | the daemon | fixed: a loss of all data is no longer put down to the load |
| 9105363, 9112383, 9119786, 9117184 | A tunnel loses 52 or 53%, or about as much, and every other way has a hole or loses over 40%. The estimate needs long to tell which is over half, and 50 to 55% ranks before most holes. | the daemon | open; 9119786 passes, probably by chance |
| 9111299 | A loss of 53.6% is taken for a limit of the capacity, and the tunnel is not found lossy in the 15 s that it lasts. | the daemon | open; 90 draws of a triangle did not show it |
| 9106149 | An uplink's rate falls far behind a deep queue, and its tunnels pass for failed, as in 8811190. | the daemon | open |
| 9103839 | A loss of 88% under bulk is found after 5 s, and a ring with hops of 100 ms takes 5 s more to turn. | the daemon | open |
| 9109297, 9111707, 9112782 | Cross traffic and ours overfill a queue of 1.5 to 1.9 s, and routes are missing 10 s after an event. That the queue holds them up is likely, but was not traced. | neither, if so: the promise assumes a second for the whole way | open |
| 9100729 | Cross traffic takes over 99% of the way back, hellos included, of a node's only tunnel. | the judge, which looks only at the flow's own direction | left, as a mend would make it more lenient |
| 9108707, 9118128, 7702329 | A sound tunnel is given up for 0.1 s or less: beside bulk and cross traffic in a deep queue, or on a lossy policer. The judge counts from the last event. | the daemon, but no flow is dark for 10 s | open |
| 9101148, 9110447 | A flow moves onto an idle tunnel that has begun to drop data unseen, and is dark for 0.6 or 2.8 s. The judge counts from an earlier event. | the same | open |
| 9101221, 9103973, 9108000 | A spike of delay or another new fault leaves the flow dark for 0.2 to 2.5 s, and the judge counts from an earlier event. | the same, or the judge | open |
| 9106410 | An overloaded tunnel that counts as lossy is left for a dark path for 0.15 s. | the same | passes |

7700198, 7700791, 7702771 and 5006249 keep Repair.
The guess that the simulator's wait jumps to the whole buffer at full load was not borne out by its code: the random wait is at most half the buffer, and ends above full load, where the backlog grows by the excess.

**Tests.** `traffic_that_passes_a_mended_tunnel_does_not_drive_itself_into_a_hole`, whose flow waited 60 s before the first kind was fixed.

**Tried and dropped.** Keeping the cap on a suspected tunnel's loss until a sample loses over a quarter. After a partial loss it shortened the wait by 0.3 to 3 s in 9 of 30 small scenarios,
but it mended no further seed, and the wait of 9106149 rose from 13 to 21 s.

## Four more causes

A Claude model traced the seeds above again.

| cause | fix | test |
|---|---|---|
| No estimate tells 48% from 52% in time, so the vector may prefer such a tunnel to a hole. Flows that would pass the hole were kept off it for a minute. | They take a detour through the hole once the vector's path loses 45%. If it loses over half, neither the hold nor a relay's ban on its old next hop stops them. | `repair-52-percent-loss-beside-a-hole` |
| Behind a deep queue that overflows, each repeat of a lost segment waited for a round trip of over a second. | Short segments are sent three times there ([bug 75](bug-75-flaps-and-swings.md)). | that bug's |
| Congestion excused a loss unless every sample for 4 s lost over half, which a loss of 53% never does. | On a link without a pace, a fading sum over 44% does. | `nor_does_it_explain_a_loss_of_only_just_over_half` |
| Samples with filler are ignored, and a ramp on a failed tunnel saw no sign and ran for 15 s. | A ramp ends when over half of the data is lost, and none starts while a quarter is. | `a_ramp_with_filler_hides_no_failure` |

In the first scenario a flow was dark for over 10 s in four draws of five, and now in 5 of 400. The judge's stricter wait is over 10 s in 23, mostly because the vector returns to the tunnel as its estimate falls under 55%. That has a test that is expected to fail.

Of the 21 seeds, 10 still fail: 9100729, 9106149 and 9117184 with over 10 s in the dark, and 9101148, 9101221, 9103973, 9108000, 9108707, 9110447 and 9112383 by a late relapse. 7702329 passes. Any change redraws seeds, so some of that is chance.
**The rate on fresh seeds has not measurably fallen:** 7 of the 8,000 from 9400000 before, and 8 with the first two fixes. Five of those seven are relapses of a few seconds at most, as when a flow moves onto an idle tunnel that drops data unseen.

**Tried and dropped.** The fading sum on paced links too. The tests of a limit then passed for a failure, and `flap-own-overload-taken-for-failure` swung in 13 draws of 100.
Testing an idle tunnel with padding before each move onto it was set aside on paper, since every first move would wait half a second.

**Cost.** A tunnel that other people's traffic makes lose 44 to 50% may now count as lossy.

**A ring that still turns late, now and then.** With the sweep of [bug 161](bug-161-one-size-found-late.md), draw 8800592 of `ring-turns-behind-a-queue` waited 11.3 s, and 1 of 200 other draws failed too. One node's request took 4 s, by a shared uplink whose queue of 1.3 to 1.8 s it crosses both ways.
Undoing the sweep does not mend that. The test allows no failure in 20 draws, so any change to the core may fail it about one time in ten. Before that day's changes the longest of 200 draws was 9.9 s, with the same mean.
Counting a link's queue as length, so that such a repair asks the destination sooner, mended that draw, but 22 of 400 then failed, against 1. It was dropped. We guess that the new seqno then also goes round the old way first.

The ring test no longer passes by the draw: see [second faults](../second-faults.md#a-gate-that-means-something).

**Seed 12110674, traced and not fixed.** A thin flow on a ring waits 10.08 s. One way round drops it. The other passes it, over two tunnels that lose about 44% and one that drops only larger packets. Once the lossy ones are shunned, that way's prices add up to just over the dark tunnel's. So the route returns to the dark one for 4 s.
