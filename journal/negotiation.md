# Why shedding stalled, and what a change must finish

## The problem

With detours built, 6% of the search's schedules still failed, two thirds of them by a flow left in a full queue, and the reference `herd` took 4.5 s to calm.
Our notes blamed the hold for the first and the wire's rounding for the second. Both guesses were mostly wrong.

Two ablations on the 1,328 schedules under seed 6,000 that have a heavy load on plain tunnels showed where not to look. Of 117 with a stuck flow, 101 remained with no hold on
spills at all (and flaps rose from 31 to 106), and 97 with no shunning. So we logged every auction, claim and choice for new flows, and read forty failures one by one.

## What was wrong

Counts are failed schedules. Any change of timing moves them by about 5, so smaller differences mean nothing. The code around them was changing too, so compare only the two ends of a row.

| fault | how it showed | fix | what it gains by itself |
|---|---|---|---|
| A round was dropped with its queue's account, and its offers got no answer | In `herd` the vector passes through one gateway on its way to another. 1,300 routes waited 3 s for the first, deaf to the second | a dropped round refuses its offers; an overflow that asks too late is answered next | `herd` 4.5 → 2.0 s, 3.9 → 2.4 Gbit lost |
| A refused claim was made again | 9,000 refusals in 0.3 s | each negotiation remembers its refusals, which also ends it without a count of rounds | 13,900 → 6,700 claims, and **no** faster calm |
| New flows went into an overflow | A tunnel that had shed one tiny flow had a price of 150 s for a large one. So they started on a path 350% full, beside one with room | least overflow first, and only then the toll | with the next row: stuck crowds 50 → 27 of 1,328 |
| New flows were placed by a probe up to a second old, and by the node's mean flow | four births between two probes | count the route's own births since the probe, use its own mean, and choose every 0.1 s when tight | stuck 97 → 90 |
| A change relieved one tunnel and left another of the route's at 106% | It also reset the growth that would have excused a second change | a change sheds whatever the route overfills by itself | stuck ramps 12 → 5 |
| The search for a way ran out of time just as it found the first | one flow of 32 moved, and the hold began | the 1.8 s count from the first grant | not measured alone |
| Each fault had the route find the same narrow tunnels again | 0.3 s for each | remember capacities for 30 s, but not for a flow with nothing else to try | stuck 98 → 90 |
| A release hid load that was still arriving, for 1.5 s | `herd` on one network: 3.0 s | the ingress always says when it has done | 3.0 → 2.1 s, and 2.5 → 2.0 on the reference |
| A route that was waiting for one owner ignored another's overflow | a tenth of such waits took 1.5 s | it offers at once | `tidewell-heavy` 205.8 → 203.0 Gbit lost |
| The only way round was a shunned tunnel | 37 of 70 stuck schedules | traffic that is being lost may take one | stuck 158 → 115 of 4,500 |
| Early auctions came every 250 ms, and a round in overflow took 750 | | 100 and 400 ms | `funnel-sessions` 2.40 → 2.07 Gbit lost at the same p99; `tidewell-heavy` 5% less |

A newcomer who read only the repository found three more within ten minutes. One lost claim let flows move after their grant had lapsed. An uplink's round could swallow an offer meant for the link's.
And the planner moved the heaviest flow, whichever the auction had chosen. That last one reads badly and measures as nothing: over 24 runs of `funnel-sessions`, p99 was 6.18 ms with the fix and 6.12 without.
We kept it, as it can move 30 MB/s onto a far path where 8 were asked for. Their complaints also split `negotiation.rs` into one file for each stage.

## A failure elsewhere is no invitation

Nine routes flapped in `tidewell-faults` on one network. Each had a slightly better neighbour all along, and was waiting for room. Then something failed on that neighbour's path, it recovered, and its update came with a window.
A failure cannot shorten a path that it is not on. So an update now says whether only failures opened its window, in the lowest bit of the settling time, and only good news invites.
Flaps there went from 9 to 0, with no change in the search (72 and 72), and the special case for a repair that shortens a path could go. `STALE` still pays a little: 245 against 252 failures.

## Tried, and no gain

| | result |
|---|---|
| A hasty route moves as soon as anything is granted | 1.5% less loss in `herd-sessions`, none in `tidewell-heavy`, and 126 against 119 failures |
| Every return to a mended path asks for room, however much it gains | `tidewell-day` lost 13.4 against 13.2 Gbit |
| A round closes once its tunnel is relieved | 203.0 against 202.8 Gbit |
| Asking senders of 5 or 30 times the excess, not 12; passing over silent ones for 0.3 s, not 1.2; no shortcuts while hasty | within 1% |

The placing of new flows is on a plateau. Each cell is the geometric mean of 24 runs of `funnel-sessions`, on four networks, from 30 s on:

| | p99, ms | loss, ppm | broken verdicts |
|---|---|---|---|
| as chosen | 6.23 | 24 | 0 |
| prices weigh 0.4 or 0.1 times as much | 6.29, 6.33 | 22, 25 | 1, 2 |
| prices count from 86% full, not 82% | 6.17 | 28 | 5 |
| no headroom after overflows | 6.09 | 32 | 4 |
| reviews every 3 s, not 8 | 6.23 | 22 | 0 |

Three schedules in 4,500 miss Locality by a bulk flow that sits in its own queue beside a larger, slightly longer path. We credited a tunnel with all that its bulk flows leave unused, and none of the three passed.
The cause is that half of the bulk leaves at a time, and each half costs a hold. That change was undone.

## A false alarm, and a mended detour

Going round a [suspect tunnel](suspect-links.md) asks for no room and spends the hold. A reviewer paused a relay for 0.12 s: 500 Mbit/s sat on a way round of 100 for a minute, and 24 Gbit were lost.
Giving the hold back would make every false alarm a flap. So the route stays, but for 7.5 s its flows may leave an overflow as after a repair. That loses 0.3 Gbit, against 0.06 with no early evasion at all.

The independent check saw a route spill to a far path while its near relay was restarting, and stay there for the minute. A tunnel that has come back excuses a change onto it, so a route on hold now looks when the map shows one.

| who may return early | `tidewell-faults`, one network: p99, stuck flows | `tidewell-day`: p99, stuck flows, flaps on the wire |
|---|---|---|
| nobody | 5.8, 0 | 5.2, 1, 0 |
| any route that gains | 4.8, 8 | 5.3, 3, 1 |

The early returners meet the vector's own, which ask nobody. Verdicts rank above a millisecond, so only a flow that is over 1.8 times as slow as the shortest path returns early, and it waits 1.2 s for the others.

## What real machines showed

The simulator's loads are exact, and its tunnels fast. The [independent check](independent-check.md), on tunnels of 10 Mbit/s, found two faults that it hid.

- **Our own regression.** Forgetting a release 0.3 s after it was carried out assumed that the load follows at once. At 1,500 packets a second it does so only after a large fall, and otherwise lags by half a second.
  So the owner shed the same excess four times, from 12.1 down to 3.3 Mbit/s of 8.2. A release now goes early only if it halves the load.
- **A shortcut overfilled its tunnel, and was then on hold.** It was granted the room of a TCP flow that was limited by its application, and so never made way. And flows of a twelfth of the tunnel each outbid its price, though nobody else could be pushed out.
  Bulk now counts as load on a tunnel that it does not fill, and only flows of under 3% may outbid. The three fixes were not measured apart.

## Where the search stands

At 7d8c154, 3,655 of 100,000 seeds from 200,000 up fail, where 6,008 of 99,500 others did [before](figures-of-4f44d3f.md). Herding went from 3,887 to 2,732, flapping from 2,070 to 664, Locality from 496 to 340 and Repair from 152 to 67.
The draws differ, and the judge changed in between, so this is no clean comparison.

**One of them, seed 300288, broke safe restart, by a fault of the simulator.** A node woke from a long pause, and three neighbours behind its shared uplink did not answer within the second that it waits. We first blamed that wait.
Listing each packet showed that a burst of size probes went just before every greeting, and filled the uplink's queue of 5 kB. The daemon sends no such probes on a link that is down, and now the simulator does not either.
A second reader checked that against the daemon, and noted what remains: on a link that is up, the bursts reach about 20 kB and are paced by the link, not the uplink. They could crowd out other links' hellos.
After that change, 3,684 of the seeds from 500,000 to 600,000 fail, and none by a loop or an unsafe restart.

The same networks under each version's own simulator, one run each, on three that were not used in tuning:

| | `first-working` | 1788d2f | 7d8c154 |
|---|---|---|---|
| `tidewell-sessions`: p99 excess, ms | 5.7, 3.1, 3.8 | 7.3, 5.9, 5.4 | 3.2, 1.2, 1.7 |
| Gbit lost | 35, 7.7, 28 | 48, 13, 42 | 6.4, 1.2, 7.0 |
| `tidewell-faults`: Gbit lost | 58, 23, 39 | 63, 30, 54 | 19, 11, 17 |
| p99 excess in the last minute, ms | 7.0, 5.7, 4.9 | 3.9, 2.2, 3.0 | **5.2, 5.2, 4.2** |

We suspect that the last row is the hold's price, and did not measure it.
