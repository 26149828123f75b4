# Model-checking and abusing the core

## The problem

Labels depart from Babel: ranks can be lowered on request, routes are split, and labels are forgotten. Simulation samples
orders of events, and a cycle that needs one particular order would hide from it. So the real code is searched exhaustively on
small graphs, in `crates/modelcheck`.

    cargo test -p neap-modelcheck                            # quick: 6.5 million states, 24 s on two cores
    cargo test -p neap-modelcheck -- --ignored --nocapture   # deep

## Two layers

Whole routers carry clocks and filters, so almost no two of their states are equal. The check is split where the core is.

**Epochs.** Two real routers with their ticks stopped. Every packet ever sent can arrive any number of times, or never. No packet may
count outside the epoch in which it was written, and each message must arrive once and in order. A fault is a restart or an epoch's
end at one end.

| faults | messages each way | states | |
|---|---|---|---|
| 0 | 3, 0 | 11,143 | quick |
| 0 | 2, 1 | 30,581 | quick |
| 2 | 1, 0 | 414,478 | quick |
| 0 | 3, 1 | 384,548 | deep |
| 2 | 2, 0 | 3,259,837 | deep |
| 3 | 0, 0 | 4,336,875 | deep |

**Routing.** The real routing layer over ordered streams, for one destination, starting from a converged network. A fault is a restart,
an epoch's end seen by one end first, or a change of cost. A move is an optional switch, a request, the expiry of requests, or
a wait long enough to forget labels. Links may return at any time. The next hops may have no cycle, and at rest exactly the connected nodes
must have a route.

| graph | faults | moves | states | |
|---|---|---|---|---|
| triangle | 2 | 2 | 1,537,701 | quick |
| triangle, two segments in flight, sent at any time | 1 | 1 | 56,640 | quick |
| triangle, lazy seqnos | 2 | 1 | 865,412 | quick |
| triangle, eager seqnos | 1 | 2 | 213,275 | quick |
| lollipop of 4 | 1 | 1 | 2,848,188 | quick |
| square with no room between ranks | 1 | 1 | 179,074 | quick |
| rings of 5 and 6 | 1 | 0 | 36,023 and 282,242 | quick |
| triangle | 2 | 3 | 7,797,449 | deep |
| triangle | 3 | 1 | 6,173,431 | deep |
| triangle, two segments in flight, sent at any time | 1 | 3 | 2,607,191 | deep |
| square | 1 | 2 | 2,697,500 | deep |
| square | 2 | 0 | 5,069,240 | deep |
| diamond of 4 nodes and 5 links | 1 | 0 | 9,554,793 | deep |
| rings of 5 and 6 | 1 | 1 | 1,496,790 and 14,705,587 | deep |

No violation was found. The lollipop with one fault and two moves was stopped unfinished after seven minutes, and is left out.
Each deep test takes a few minutes and about 1 GB.

With the two moves that let time pass taken out, no state at rest was starved in the four bounds that were run
to the end so: there, repair never waits for a timer.

## Making it fit

- The search is our own, in 30 lines, and stateright was not tried. The cost is in cloning a node, so node states are numbered and the
  real code runs once for each pair of state and input, which wants a model that can change its own tables.
- The first model let any mail be sent at any time, with two segments in flight. The triangle with one fault and one move had 308,219
  states, and no graph of four nodes finished in 12 s. Dropping updates addressed to the destination, which ignores them, gave 56,452.
  Sending at once, with one segment in flight and the rest merging in the outbox, gave 4,213. That is a narrower bound, not a reduction,
  so the wide one still runs on the triangle.
- The epoch model's first alarm was its own mistake. An epoch can begin and be confirmed by one packet, and the model learned
  nonces only from greetings sent.

## Can it fail?

The tests show a violation with feasibility off, with labels forgotten before the acknowledgement, and with tags unchecked. Eight more
faults were put into the core, one at a time, and the quick bound caught each:

| fault | found |
|---|---|
| an equal label is feasible | a cycle |
| labels may grow | a cycle |
| a split needs only one feasible next hop | a cycle |
| a request is served against only a split's first next hop | a cycle |
| a label is forgotten while its retraction is in the outbox | a cycle |
| requests are not answered | a missing route |
| a nonce is kept for the next epoch | a broken stream |
| an old segment counts as the next | a broken stream |

## What it does not cover

Cold starts, more than one destination, the gate, the hold, claims, liveness timers and the last seqno. The routing layer is told
whether its updates are acknowledged, so the router's own sum of that is not checked. Distinct epochs share a tag once in 2^32.

## What reading and a nonsense neighbour found

All the bugs lay outside the model. Each was first seen by reading and then shown by a test in `crates/core/tests/router`.

| bug | measured | remedy |
|---|---|---|
| a relayed claim longer than a segment | `poll_transmit` never ended | no relayed message can be that long now |
| the step from a huge metric to infinity lay in the dead band | the route was never retracted | loss is always announced |
| a record asked for too early after a long partition, or changed in mid-flight | it never arrived | wishes wait for the record |
| a wish answered with an edition that came and went | never asked again | the sweep asks again |
| each epoch had a new byte budget | 1.8 MB/s on one link | the debt outlives the epoch |
| train reports that nobody asked for bought trains | 966 kB/s | one report counts for each train |
| one request for the last seqno | a later repair took 38.7 s | there, a starved node forgets its label once that is safe: under 2 s |

At the last seqno an optional move can still stay unfeasible until the route is next lost.

The flood tests first held trains to the stream's 260 kB a second, and a run of random nonsense reached 262 kB with one train. Making
trains pay from the budget would hold up repairs for over a second, so the tests now bound the two apart: 260 kB, and one train a second.

Coverage-guided fuzzing (`crates/core/tests/fuzz`) found nothing more: 64 million inputs to the parsers and 770,000
conversations with a router, in 180 s each.

A hub with 500 peers holds 4.9 MB, without records. 9,000 destinations cross three hops in 0.27 s of virtual time, and are retracted in 0.39 s.

## Detours
Adding a travelling packet to the routing model would multiply its states, and would prove less: a packet that is slow enough can meet
any mix of old and new tables. So the packet is checked apart, against an adversary who picks, at each node, any table that the routing layer gave that
node at a start or after a fault, the gate, and any waypoint. That is 10 to 27 paths through 32 to 66 tables on four graphs. Shown only the last node of the
trail, a relay lets a packet revisit; shown none, it relays behind a closed gate.

Flooding a node with probes found two bounds that counted messages and not bytes. With 4,096 allowed in each outbox, short probes held 4.5 MB, and
claims of 62 hops that waited for a measurement held 5.6 MB, against the tests' 4 MiB for a whole router. Both bounds are now in bytes, and an outbox holds its messages encoded.
