# The hold, and what excuses a route from it

## The problem

"Once in 60 s" is easy to keep by construction, and useless without exceptions: a repair cannot wait, nor can the herd that it causes. Each exception needs
the node to *know* that something bears on this route. The judge knows, from the scenario. A node has only a flag on an announcement, and its own counters.
Every flap that is left is a node that believed in an excuse which it did not have. Every excuse taken away risks a flow that stays in a full queue.

At 1788d2f any event lifted the hold of every route at every node that heard of it: 9.2 million flaps in the tables on `tidewell-day`.

## How they were found

`neap-lab search --seeds 0..1500`, with each flap sorted by the reasons that the node gave for its two changes, and `tidewell-faults` on the reference network and on seed 7.
The counts below come from a moving code base, so compare only the two ends of a row.

| change | what it gains by itself |
|---|---|
| two windows: news on the route's own path frees it, and a better neighbour only *invites* it | most of the 919,114 flaps of `tidewell-faults`; 3 were left |
| a shortcut always spends the hold, even in a window | shortcuts left the list of flaps |
| an excused change ends the hold | 165 → 157 failed seeds |
| a window on a path that carries no flows excuses nothing | `tidewell-faults`: 2 → 1 in the tables, 4 → 1 on the wire |
| a repair of a vector that carries no flows does not end their hold | one wire flap on seed 7 |
| an unused detour stops taking new flows 4 s before it is dropped | `tidewell-sessions`: 2 → 0. A flow just born on it had not been metered yet |
| the owner checks claimed growth against its own load, less its grants | 123 → 120 seeds |
| only the neighbour that made the invitation may be taken, and only if its offer improved | seed 53 |
| a repair that happens to shorten a path opens no window | with the next table's last row: 34 → 0 on seed 7's first 110 s |
| a queue that we build beside cross traffic, or that our pace is slowly emptying, stays out of the cost | seeds 7, 50 and 61. It had passed for a tunnel that turned far slower |
| a queue of ours stays ours for eight times its length | seed 50 again |
| an invitation in the last 2 s of a window frees no route | seed 53 again. A restart 7 s earlier had lent its window to changes that loss caused |
| growth excuses one change, and leaves the hold running | seed 33 |
| a route whose last change was the vector's claims no growth of its own; a quiet tunnel's growth counts from half full | found by reading, and changed no verdict of the first 100 seeds |
| a sender of under 5% keeps its hold in an overflow that the offers cannot end | seed 59. At 0.5% the seed still failed |
| the way out is no more blurred than its own jitter | seed 50: a queue on the way back had left 1.3 ms in the cost of an idle 0.2 ms tunnel, for good |

**Tried and undone: an invitation never overrides a running hold.** It looked free, since a route that a failure displaced has no hold. But a few routes near
a mended trunk had made a late correction, and kept a continent on the long way. The next failure then *shortened* their paths, and the news went out with a window.
Flaps rose from 1 to 8, and p99 on `tidewell-faults` from 2.3 to 2.6 ms.

## Flows that are stuck

A flow fails `no_herding` after three bad 10 s in a minute. One second of overflow makes a bad 10 s, so speed of shedding cannot cure it. Overflows must be rarer.

| change | `tidewell-day`: stuck, Gbit lost, p99 | seed 7 of `tidewell-faults`: stuck |
|---|---|---|
| before | 17, 28.2, 4.80 | 149 |
| headroom of 3% for each recent overflow but the first | 8, 26.1, 4.94 | |
| the same with 6%, from 97.5% full | 5, 22.4, 4.83 | 122 |
| a return to a mended tunnel for under an eighth of the delay asks for room first | | **0**, and 44% less loss after 30 s |

Headroom costs where every tunnel is tight: `funnel-sessions` went from 5.5 to 5.1 ms on the reference network, but from 8.9 to 10.4 and from 16.1 to 18.4 on two others.
It stops at 6.8%, since Locality calls 80% room.

Letting the ingress take small shortcuts past a vector that was refused room (3% and 1 ms, not a third) gained nothing: 4.89 against 4.95 ms.

## Chasing seeds

CI runs seeds 0 to 99, and most rows above came from one of them. Each is a real fault, but any change of timing also swaps one or two failing seeds for others. So those hundred are now
tuned on, and say little: the rate on fresh seeds is in [performance](figures-before-0.5.0.md#random-networks). Three of the hundred are listed as known failures of `no_herding`, and one of Locality.

## What is left

- A route that has spent its hold on a path that others' moves then overflow waits out its minute, and loses traffic meanwhile. The [independent check](independent-check.md) saw this on real machines.
  Letting it go would be a flap. A reserve of one change for such routes would need a looser promise.
- Crowds of flows that are each 5 to 70% of a tunnel. A flow's end shows a quarter of a second late, which is enough to misjudge growth by one flow.
- A capacity that is *revealed* is a guess. Beside a policer, cross traffic or a shared uplink, it is sometimes revealed twice.
- Three faults within a minute, each of which overflows a tunnel for a second or two before anyone could have known.
- A tunnel that drops only large packets is left by small ones too.
