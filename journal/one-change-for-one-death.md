# A site's death should change each route once

Bugs 76 and 211, the routes' half. It replaces part of [bug 7's](bugs/bug-7-dead-site-withdrawn-slowly.md) fix.

## The problem

Among 1,000 daemons a site's death and return made 250,000 changes of routes, dead routes stood for over 12 s, and 157,000 moves followed a minute later.
The simulator shows the first of these with no hosts at all. The figures below are single runs of `generate provider --nodes 300 --tunnels 2333 --flows 3000`, where a site of 15 dies at 24 s and starts at 35 s.
There are 4,275 routes to it. Messages are counted over the 8 s after the death, in which the quiet network would send 125,000 packets.

A trace of single routes showed three causes.

1. Doubt came last. It needed every tunnel into the site to be given up, and each list then waited for a hello at every hop, for its origin's gap of a second, and for a subscription that moved once a second.
2. When a gateway's route got worse, the other nodes of its site each looked better to the rest until they had said the same. One route moved four times in 0.26 s, between neighbours that all led to that gateway.
3. Any news kept every resting link awake for over 15 s.

## Options

| | changes of routes to the site | the last, s | changes of 3,800 other routes | updates | prompt segments |
|---|---|---|---|---|---|
| 0.3.0 | 15,459 | 2.2 | 7,094 | 427,000 | 80,000 |
| only prompt lists | 16,029 | 1.9 | 7,034 | 463,000 | 101,000 |
| only a wait of 300 ms after a setback | 13,778 | 2.2 | 5,085 | 398,000 | 82,000 |
| doubt on one witness, with prompt lists | 4,618 | 0.8 | 5,487 | 239,000 | 42,000 |
| **doubt on two witnesses, with all the rest** | **4,769** | 1.0 | 5,387 | 257,000 | 58,000 |
| that without witnesses | 8,660 | 1.4 | 5,497 | 371,000 | 81,000 |
| that with lists that wait for hellos | 7,818 | 1.2 | 5,231 | 300,000 | 41,000 |
| that without the wait after a setback | 5,752 | 1.0 | 7,389 | 289,000 | 58,000 |
| that with every retraction prompt | 4,774 | 1.0 | 5,447 | 245,000 | 63,000, against 53,000 in its own series |

The last four rows are of nearby builds, so only large differences count. With all nodes on one simulated host of 9 cores, the changes fell from 15,760 to 4,707, and the last came after 1.6 s and not 3.9.
Checking resting links for a second took the hellos in the 8 s after the return from 188,000 to 134,000.

- **One witness** is the quickest, but every failed tunnel would then put its live end in doubt, just when its routes need repair. Two cannot come from one tunnel.
- **Counting a neighbour's witness too,** so that a whole site falls silent together, gained 36 changes and was dropped.
- **Waiting 100 ms before asking for a seqno** saved two thirds of the requests, but only 6,000 packets. It made a wrong doubt cost 0.25 s, and was dropped.
- **Believing only a new edition as a sign of life,** as a prototype did, was not built. Bug 7 found that it slows the return from a cut, and doubted routes now seldom come back: 1 of 4,275.

With 1,000 simulated nodes and no hosts, the 15,744 routes to a dead site changed 17,243 times and were gone after 1.1 s. The death changed other routes 16,710 times, and the return made 88,921 changes.
That is 123,000 in all, from one run, with no run of 0.3.0 beside it.

## The return

A route to the site that has returned still changes 2.6 times, where 0.3.0 had 2.3. The first announcement often comes over a link on probation, and the site's gates open one by one.
Making idle routes wait 0.6 s between moves took that to 1.8. But it raised the return's prompt segments from 35,000 to 54,000, and the start's updates by a tenth, and packets cost a host far more than changes do.
Longer waits were worse still: with 1.2 s the start ran past its settling window. The commit "Make an idle route wait between its moves in a window" has that design, and "Let idle routes move at once again" removes it.

## Holds that end together

A route without traffic now waits its turn for a gain of under an eighth: up to 30 ms for each node in the network, by a hash of the two ids. In `holds_that_began_together_do_not_end_together_for_a_small_gain` a thousand routes moved in one second, and now at most 50 do.
That spreads the moves, and does not save them. Such a route also makes do with a graph of 4 s ago, where it had one laid out every 0.3 s. Neither was measured on a bad start of real daemons.

## What went wrong

- **A prompt list hid a quick restart for a second.** It used up the gap, so the list with the tunnel back had to wait. `full-queue-among-four` went from 34 failures in 100 to 87. A list that loses a tunnel now starts no gap, and it had 19.
- **A prompt doubt replayed a blip.** A node that was away for 50 ms was lost 100 ms later by far nodes, which had ridden it out before. So the map is searched between hellos only if some node has two witnesses.
- **Updates that could wait 2 s misled.** After a setback a neighbour's old metric looked best for that long. Whether an update can wait is now judged as if the neighbour shared the setback.
- Searching the map at each prompt list made 70 searches a node. It is now searched only before a route is repaired, which makes 11.
