# Flows stay in a full queue beside room

**Found by** the seeded search and [the independent check](../independent-check.md), by Claude models. **Partly fixed: four kinds are gone, but the search's rate has moved by no more than its noise.**

The kinds come from reading about 90 failing seeds, each beside the path on which the judge saw room.

| wrong belief | fix | test, which failed with the fix switched off |
|---|---|---|
| Only a slow flow has a reason to take a tunnel that has come back. So a hold outlasted the partition that had caused it. | A route on hold may leave an overflow for such a tunnel too. | `flows_on_hold_leave_an_overflow_for_a_tunnel_that_is_mended` |
| All that shows within 0.3 s of a change was there before it, and so is no growth. A flow that began just before it was missed, or metered at a fraction of its rate. | Flows tell when they began. Later ones are growth, and younger ones are scaled up, from a fresh reading. | `a_flow_that_begins_just_before_or_after_a_spill_is_not_left_in_the_overflow` |
| A tunnel that is recovering from loss has only the sixteenth that it grants. The move took that, and 3 s later all was free. | The move waits up to 5 s for such a tunnel. | `the_one_move_waits_for_a_tunnel_that_is_recovering` |
| An idle detour has room for any new flow. | See [bug 124](bug-124-short-calls-overflow.md). | |

**Counts**, as `no_herding` and severe stuck flows. The simulator now applies quotas, which it did not before.

| seeds | before | after |
|---|---|---|
| the 99 of 0 to 1,999 that failed at some stage, which were used in tuning | 64, 32 | 54, 20 |
| 30,000 to 32,499, at first unseen | 70, 39 | 76, 43 |
| the same, after a look at the new failures | 70, 39 | 69, 38 |
| 40,000 to 41,999, unseen | 61, 37 | 55, 31 |
| 300 of the family with hosts, unseen | 25, 19 | 25, 20 |

So the gain on the first row was mostly chance: any change redraws about a quarter of the failures, and each kind above is one or two seeds in 2,000.

**Tried, and no gain.**

| attempt | result |
|---|---|
| Knowing a change's flows by their ids, and taking young ones at the mean rate | A flow that the last reading had missed passed for growth, which made a severe flap in seed 1439. |
| Waiting 10 s for any tunnel that costs over 200 ms | It mended 2 seeds, and broke 3 on paths that were merely long. |
| Also waiting for any tunnel whose capacity is only a lower bound | 55, 22 against 55, 22 on the 99 seeds. |
| No shortcut that keeps a flow on an overflowing tunnel | 53, 24 against 55, 22. |
| Letting small packets onto a hole that came back with its tunnel | No seed changed. |

**Cost.** A move onto a tunnel that really stays lossy comes up to 5 s later. While a route that is losing traffic prepares a move, the flow table is read up to every 10 ms, and less often the more flows run.

**What is left.** Each has a test in `known_issues.rs` that is expected to fail. The shares are rough.

| kind | share | why it was left |
|---|---|---|
| Three faults or surges in a minute each cost a second or so. | 40% | A tenth of a second's loss spoils a spell of 10 s. A path that has just come back must first be tested and granted. |
| The queue fills just after the move, or the vector has left the only way round. | 25% | Only a second change under a steady load would cure it, and flapping ranks higher. In seed 30430 the route moves at 77.8 s with a grant, and other people's traffic shows at 80 s. |
| Room on a long or jittery path cannot be proved in time. | 15% | The third attempt above. |
| Small packets wait a minute to return to a hole. | 3% | Going back at once is a flap whenever the hole was found late. |

Most of the rest are false limits and uplinks, which are bugs 83 and 85.

## A second pass

The latest fixes had made herding commoner: 609 of 20,000 seeds against 563. A Claude model printed each stuck flow's lost seconds beside its route's solicits, claims and hold, and switched single rules off to see how many failures each caused.
It used the small networks with a heavy steady load, which are a seventh of the seeds and hold nearly half of the failures. No kind was over a tenth of them.

| wrong belief | fix | test in `sim/tests/sim/relief.rs` |
|---|---|---|
| An offer that comes within 0.1 s of a round's end can wait for the next. A sender 440 ms away was just as late every time, for good. | A round that left senders out does not delay the next. | `an_offer_that_always_comes_just_after_its_round_is_taken` |
| A claim that met a dead end keeps what the first tunnels granted. That kept the route's own next claims out for 2.5 s. | Such grants shrink to nothing on the way home. | `a_claim_that_meets_a_dead_end_keeps_no_room_from_the_next` |
| Any flow that is detoured over a relay's old next hop is going back. | Only an ingress whose traffic follows the relay's route is refused. | `a_relay_that_has_changed_its_next_hop_grants_the_old_one_to_flows_that_never_used_it` |
| A survey that was lost with its path is worth 3 s of waiting. | It is sent again at the next solicit, and any probe of the path answers it. | `a_survey_that_is_lost_with_its_path_does_not_hold_up_the_relief` |
| The first room that is found is all there is (7701216). | A move that relieves under half of the overflow waits for one renewal. | `the_hold_is_not_spent_on_a_little_room_a_moment_before_there_is_enough` |
| A move onto a mended tunnel is the last for a minute, and so must wait for more room. | It does not wait if that tunnel's window will excuse another. | `flows_take_what_room_a_long_tunnel_has_as_soon_as_it_is_mended` |
| A delay that has come to count as distance may still be a queue for 4 s more (`flap-own-overload-taken-for-failure`). | The tunnel grants again at once. | `a_tunnel_grants_room_as_soon_as_its_longer_path_is_known_to_be_no_queue` |
| One train refutes a limit that traffic has met. In 7701297 it fell into a fast spell of 0.6 s. | Grants wait for a second train, 2 s or more later. | in `link/capacity/bottleneck.rs` |
| Loss that ends as its traffic leaves was that traffic's doing (7700036). | Undone again, as it made flows swing: see [bug 204](bug-204-short-spell-bars-tunnel.md). | |

The five seeds that were named for this bug and for bug 81 now pass. 7700039 does so by chance: its only ways round are long and jittery, and most other draws of it still fail.

**Counts.** Of 4,105 such networks from seed 9,520,000 on, which were not used in tuning, `no_herding` failed in 325 before and 287 after, and 135 and 123 had severely stuck flows. Flaps were 20 and 24, swings 7 and 5, and Locality 34 and 36, all within the noise.
That build lacked the last few refinements.

**Tried, and not kept.** These are counts of `no_herding` and of severe stuck flows, among 2,753 such seeds.

| attempt | result |
|---|---|
| Moving flows after each round of grants, while a window allows more moves | 184, 68 against 184, 77, and later 188, 77 against 181, 77. It makes many more changes. |
| Asking for offers every 0.7 s during an overflow, instead of 2 s | 185, 68 against 186, 73. |
| Waiting 5 or 9 s with a slight relief | It mended some seeds, and kept 7700036 waiting beside the only room that there was. |
| Holding a pressing claim while a ramp runs | 7701216 still failed. |
| Holding a first claim until a longer train has looked for other people's traffic | 181, 74 against 183, 74. In the scenario for that kind, 13 of 40 draws failed against 22, but every first spill came up to 0.25 s later. |

**Cost.** A move that relieves under half of an overflow comes up to 1.8 s later. A line that has really become faster grants its new room 2 to 5 s later.

Each kind that is left now has a small network of its own in `known_issues.rs`, which must pass without its cause. Those tests used to accept any breach in a list of seeds.

See also [relief without waiting](../relief-without-waiting.md).

## A third pass

Seeds 20,000 to 29,999 leave flows stuck in 243 networks, severely in 107. A script by a Claude model sorted 240 of them by what the worst flow's route did in each second that it lost packets beside room, and the model read about 90.

| networks | what the route did | commonest causes |
|---|---|---|
| 123 | lost for under 15 s in all | The start and two more faults each cost a few tenths of a second. A tunnel that returns takes 1 to 2 s to reach the map, and one that stops losing takes 3 s to be trusted. |
| 59 | was on hold | It had moved what little it could, seconds before more room opened. Or it took a shortcut whose room was overrated. |
| 30 | was never asked to leave | Other people's traffic overflows the line, and the way round costs more than that loss is priced at. |
| 28 | found no way | A sound tunnel stays a last resort for 40 s or more. A limit of a third or half of a jittery line is beyond the reach of filler. The route has no space for another detour. |

**Built twice, and not merged.** A route may have 15 detours, and kept unused ones for 30 s. With all places taken it made offers, was released, and claimed nothing, as in seed 26814. The fix drops unused detours when it is asked for relief. `idle_detours_make_space_for_the_one_that_an_overflow_needs` loses a third of a minute's traffic, and is expected to fail.

That first made routes flap in about six more networks. A detour that is dropped took along the load that it had had at the last change, so flows that only replaced its own passed for growth. The same happened whenever an unused detour expired. The fix keeps that load until the next change.

The first build was lost. The second passed that test, but was measured only together with [changes that made other verdicts worse](bug-1003-overflows-in-a-row.md#the-rest-traced-but-not-fixed). So both faults are still there.

**Tried, and not kept.** These are the 2,974 networks among those seeds that have a heavy steady load and at most 20 nodes.

| attempt | stuck | severely | flapping | Locality |
|---|---|---|---|---|
| none | 178 | 84 | 10 | 37 |
| dropping unused detours, but not keeping their load; a train every 5 s on an overloaded line | 175 | 87 | 13 | 33 |
| those; no limit from samples that began before the load; a wait of 12 to 15 s before the hold is spent on a slight relief | 166 | 78 | 17 | 37 |

On the 308 seeds that had failed, the rule about samples alone took 241 to 227, but made three more flap. The wait alone gave 240. So the rule about samples is worth another look, once its flaps are understood.

**The rate has not moved.** Half of it is moments of loss after faults, which only room that is reserved in advance would prevent.
