# The last hundredth of Locality

This describes buckets and `moves/`, which [detours](detours.md) replaced after 1788d2f.

The fault search ended with a flow over 2x in 125 of its first 10,000 schedules. For each we printed the flow's path, the best path with room,
and the last moves of the nodes on both. Counts are from `neap-lab search`. Most leave out rings and chains of over 12 nodes, which are slow
and seldom fail, so they are of 8,084 schedules, or of the 1,318 with an overload and the 1,311 with bulk. A change that should not matter moves a count by about three.

| cause | what was done |
|---|---|
| bulk left by halves, one a minute, often for a tunnel as small as its own (about 28 of 50) | every round treats it as ready to leave, and looks first for room for all its flows |
| only the first paths were sounded, so 800 Mbit/s went onto 20 | each new path is sounded |
| two nodes in a row route through the claimant | a deep look, and steering on the way home |
| a neighbour's own flow keeps it unfeasible | slight flows go with a steer; others get a round of their own |
| a lasting price hides a neighbour's idle buckets | a look every 16 s, where the rank says that it is near |
| a shun ends after the window, and moves race (13 of 20 traced) | shorter terms, and nearer nodes move first |

| step | light | overload | bulk |
|---|---|---|---|
| before, all 10,000 | 19 | 56 | 50 |
| bulk, sounding, shun, patience | 4 | 50 | 28 |
| deep looks, giving way, looking behind prices, refusing futile spills | 6 | 75 | 20 |
| futile spills allowed again, and steering's bugs fixed | 3 | 40 | 15 |

In the end, on whole runs of 10,000:

| seeds | before | after | light | overload | bulk |
|---|---|---|---|---|---|
| from 0, used in tuning | 125 | 66 | 19, 4 | 56, 44 | 50, 18 |
| from 20,000, not used | 116 | 72 | 17, 6 | 58, 49 | 41, 17 |

Overloads gained least. Clearing the way left the count as it was (59 and 58), but cures a flow that sixteen real machines kept at three times its best delay,
as far as a small copy of that case can show.

## Choices

| option | failures |
|---|---|
| longest short shun: 20 s as before, 5 s, 6.5 s | 72, 60, 56; and 11, 3, 4 under light load in seeds 10,000 to 20,000 |
| no wait before an unhurried move, or 0.35 s for each doubling of the metric | 60, 60; and 8, 3 in those seeds |
| that wait also after each hold | 58 against 60. Dropped |
| 4 s more for small gains | 61 against 61. Dropped |
| a look may fork 2, 3 or 5 times | 58, 61, 63. Two is also the cheapest |
| slight flows give way: never, up to 8% of the claim, up to 30% | 66, 61, 62 |
| a tunnel whose guessed size is too small still counts in a look | 61 against 58. Dropped |
| flows over 2x try again after 4 s, not 16 | 57 against 55. Dropped |

We kept 6.5 s because a test requires more than 5 s to be left of a fourth term, and it does as well as 5.

## Wrong guesses

**That light flows should not spill when they bring no relief.** A 0.1 Mbit/s flow that leaves an overload of 500 spends its hold for nothing, and
several failures were just that. Refusing it took overloads from 46 to 75. Those flows are what keeps a neighbour unfeasible, and some were leaving for a shorter
path. Refusing only detours over 2x gave 45 against 45, and left four overloads with no relief at all.

**That a slight flow can always give way.** In `replicas` the slight flows are the games, and their p99 went from 3 to 10 ms on seven networks of nine. They now
give way only for under 2 ms. One network in nine still ends at 10 ms. Giving way can also trade one failure for another: once the bulk has gone,
the light flow could use the tunnel that it left, but no longer the neighbour.

**That we had broken `funnel` 9.** It kept Locality in two builds before, and broke it in four of ours. One cause was real: the look behind prices
started rounds in the thick of an overload, and six of eight runs failed. It now waits for a route to be left alone for 10 s. We switched off five more
changes in turn and found nothing, then ran the old code on more random seeds. It breaks Locality there in 9 runs of 32, with 39 flows in all. The new code does in 12, with 33.
Keeping a route's move for its slowest buckets (3 of 8 against 4), or barring it from making way meanwhile (4 of 8), did nothing that we could tell.

**That a steer which is asked for is done.** In a settling window the steered node went straight back, as its idle buckets ignored the pin. And a round
learned that its next hop had become feasible only at its deadline, up to 1.8 s later.

## Found on the way

One changed schedule broke bounded flapping. A flood of 60 times a tunnel's rate kept out every acknowledgement, and the hellos that would have said why,
so the idle end gave the tunnel up. A link that is receiving data and misses its echoes now counts as crowded.

## What is left

Of 60 failures with an overload or bulk that we listed near the end, 11 were flows that share a bucket with a heavy one, and more had such a flow among several. Only more buckets would
help. Many others are overloads far beyond all the room there is, where each move finds one more tunnel that takes a single flow. Loss of 1 to 3%
is still measured slowly. Labels for each bucket are still not built: they would put loop freedom at risk for a few schedules in 10,000.
