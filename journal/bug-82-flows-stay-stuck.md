# Flows stay in a full queue beside room

**Found by** the seeded search and [the independent check](independent-check.md), by Claude models. **Partly fixed: four kinds are gone, but the search's rate has moved by no more than its noise.**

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
