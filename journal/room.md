# Hidden room, and who should have it

This describes buckets and `moves/`, which [detours](detours.md) replaced after 1788d2f.

All numbers are from `neap-lab sim`, one run each. The simulator is chaotic: a change that should not matter moves `funnel`'s p99 by
a millisecond or more, and the search's count by five in 2,000.

## The problem

At peak the p99 excess was 3.4 ms, where an all-knowing placement reaches about 1.2. `funnel` missed its 8 ms on two networks of four.
Of 47 search schedules that broke Locality, 20 were still wrong four minutes later.

The first guess was that the missing paths were hidden, since a node sees only the path that each neighbour has chosen. That was
the cause in the search, but not at peak. A script took each of the slowest 600 flows of `tidewell-peak`, and looked for a shorter
path with room at the final loads. It found one for 177. The rest were small flows, 4 Mbit/s at the median, kept out of a tunnel
that was 94% full. So there were two problems.

## What was tried

| | `tidewell-peak` 1: p99, moves in the last minute | `funnel` 1 to 6: p99 | `herd`: moves in the last minute |
|---|---|---|---|
| a refusal raises the price to 16 ms (ad5fdfb) | 3.35, 12 | 3.3, 8.2, 4.6, 8.1, 7.8, 12.7 | 0, 0 |
| that, and steering | 3.07, 28 | 3.3, 8.5, 4.6, 8.6, 7.8, 12.7 | |
| steering and bids, no price | 2.10, 4 | 2.3, 8.2, 4.6, 5.5, 7.6, 12.7 | 6, 0 |
| steering all idle buckets; a bug in steering fixed | | 1.9, 5.5, 3.3, 6.4, 7.8, 9.4 | 1, 45, 0, 0 |
| only large flows leave, and their room is kept | 1.49, 4 | 2.3, 8.2, 3.5, 5.9, 7.4, 9.6 | 0, 0, 0, 0 |
| all-knowing: smallest flows first, tunnels filled to 90% | | 2.7, 4.7, 4.4, 6.4, 4.7, 10.2 | |

The last working row is in use. The all-knowing row is greedy and fills less than Neap does, so it is a guide and no bound. `funnel` 2 sits
on a cliff: very nearly 1% of its flows take one detour of 8.2 ms, so its p99 is either that or about 5. A profit of 1.2 in place of 1.5,
and 16 invitations in place of 6, made no difference that could be told from chance.

## Why not the price

A price speaks to every destination at once. Idle routes followed it away from the tunnel, spent their holds, and hid the tunnel
from the very flows that wanted it, so one cycle took over a minute. An independent check on sixteen machines saw the result: waves
of changes a hold apart, and slow flows that passed for idle and were sent round the world. An invitation names one bucket, and
goes only to the nodes that carry it. Control traffic at peak fell from 13.5 to 10.0 kB/s.

Bulk TCP was called away by a price too, of at most the tunnel's own distance. It could not find a tunnel ten times as large that was a little
further, and a lone flow never left. It now gets the same invitation.

## Who searches

The node that refuses a claim could look for a detour itself. That needs no new messages, but spends its hold before anyone knows that
the detour is worth having. Not built. The claimant asks instead, and the other node changes only after room and release are agreed.

## Wrong guesses

**That steering should move only the buckets asked for.** It is the least disturbance, but a node has one change a minute. In `herd` a
gateway then admitted one claimant a minute for each destination, and flows were still trickling over at 250 s.

**That exchanges end because the sum of delays falls.** It does fall, but slowly: equal flows swapped places for the whole run, as the
room went to whoever asked first. With the restrictions in the table's last row, each exchange replaces a flow by smaller ones.

**That a claimant could treat its own Steer like anyone's.** It pinned its own route and then yielded to the pin. Steering seemed to
work all the same, one round later, which hid the bug for two rows of the table.

**That more moves are harmless.** They found tunnels that had run at 99% without ever filling, and tipped them over a minute into a
calm run. Such a tunnel is now measured with a train before it grants a wish.

**That a longer round costs only time.** A route in a round did not notice that its next hop was being stopped. In a test with long
tunnels it went dark for 2.5 s. The fault was older than steering, and may explain earlier losses on SIGTERM in full networks.

## Half a move

Six of eight light-load failures in the search had left one bucket behind. In the one that we traced, several routes claimed a tunnel of unknown size at once, one got half of what it
asked for, and spent its hold on that half. It now gives the room back and asks again. A route also waits up to 20 s for a far
shorter path that is only being shunned.

## Sparse flows

Rates came from a measurement of 250 ms, taken when a better route was seen. With `herd` scaled to 1%, each flow sends a packet a
second, so most routes passed for idle and the whole herd moved without claims. It took 11.5, 14 and 12 s to calm. A longer
measurement for sparse routes gave 9 to 17 s. Each route in use is now read every 2 s, and small rates come from that history: 6.5, 5.5 and 4 s.
It also replaced three other ways of telling what a route carries.

## Tried and dropped

Holding back a spill that relieves under half of an overload, and sounding again after each failed round, left the search's
failures at 52 of 4,000 fresh seeds, against 50. The seeds that we had studied improved far more than fresh ones: 39 of the first
2,000 became 19, while fresh seeds fail at about 25 in 2,000.

Letting several buckets of one route make way at once did not help `funnel` 7 and 9, the two fresh networks that miss: 13.3 and 15.9 ms,
against 11.8 and 12.2. Light traffic that gives way along with a steer cured 2 of 22 bulk failures and left the total as it was.

## What is left

Where hundreds of flows go to one node, every bucket is busy at every relay and holds about ten of them. Nothing can then be steered,
and a bucket of small flows passes for a large one. `funnel` 7 ends at 9 to 13 ms, where the all-knowing placement has 4.2. Counting
the flows in a bucket would be the next thing to try.

Feasibility is kept for each destination, not each bucket. A neighbour that sends one light flow through us can therefore never be our
detour, however much room it has. Labels for each bucket would cure that. They touch repair and the model check, and a node that could not keep
one would have to withdraw part of a route, which the protocol cannot say. Not built. The other cause that remains is the hold
itself: the right path shows a few seconds after a route has moved. `locality.md` goes on from there.
