# Finding a cause on any hop

## The problem

In a trial with real clients, "why was this game slow at 14:02?" took a login on each hop, and the answers misled. A tunnel that dropped 64% of its load for 12 s left no entry, and the map showed 284% used beside 0.0% loss.
Loss of 5% two hops away read as "the way by the same next hop changed". A cut read as "a faster path had room". A change of anycast node was not recorded.

## Who is asked

Only the last was built.

| option | against |
|---|---|
| flood each trouble to every node | it costs all the time, and most in an overload. The map holds no load for the same reason |
| ask all nodes, as a census does | 900 nodes read their files for a path of five, and the asker must still work out the path of that time |
| trace the present path, and ask those nodes | the path at 14:02 is often not the present one: that is what a trouble does |
| **walk hop by hop, by each node's own record of its next hop then** | a round trip for each hop |

The ingress's own entries name whole paths, but only by inference from the map. So they serve just to get past a node that does not answer.
A trouble that began before the time asked about would have been missed, so each node also gives its last word on each matter, if that was trouble.

The questions travel as *errands*, in the census's queue. They could not be a further flag on a census message: a node of 723cb1e decodes and encodes what it relays, and would turn one into a question.
So it passes none on, and the answer says who is missing. The core carries only bytes, which let the same message serve [measurements](safe-drain.md).

## What is recorded

Overloads are looked for five times a second, since detours end most of them within one. They have files and a rate limit of their own, or a hub's busy trunks would push out its routes.
The first version told the worst ratio of load to capacity in the first second. On a line of 3 Mbit/s that gave "of 1.7 Mbit/s", the estimate's first guess. It now tells the highest load and the latest capacity.

To the core, leaving a suspect tunnel is an ordinary change, and the judge must go on seeing it so. The daemon first told it apart by the path that was left being no longer than the new one.
That failed 8 runs of 12, where the new one was shorter by a hair. Now it asks the core whether it distrusts the old way.
That still failed about one run in twenty. A tunnel that had just come up was not suspected for 1.5 s, and meanwhile the live path's metric fell below its frozen one. So a suspension also rewrites the moves off that tunnel of the last 2 s.

A step in a queue first had to be 5 ms. A staged TCP flow under the tunnel made a queue of about that, so the route's metric stepped and no cause was named. The bar is now the metric's own 2 ms.

## The check

`tests/operate/causes.rs` stages 14 cases on real daemons, and asks only the ingress: loss out, back and on a detour; an overload out and back; a silent cut, far and evaded; a crash; a drain; an anycast move;
a starved relay; other people's queue; a firewall that drops data; and a longer path.

A longer path reads as a queue for its first five seconds, and then as delay, since distance is the least recent round trip. The first figure for a loss is rough: staged at 8%, it read 5.8 to 18.5%.
