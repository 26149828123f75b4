# A trunk that is not relieved (bug 846, open)

Until the release, `world-5000` had run only on the seed that it was tuned on, where the last minute's p99 excess was 3.7 ms and 0.09% was lost. Seed 71 had 30 ms and lost 2.6%, from its first seconds to its end. We did not run it on an earlier build.

In a run of the first 12 s, `lon-g0` and `iad-g8` each offer their tunnel of 2.8 Gbit/s about 13, from 4,000 routes. None of the nine parallel tunnels, which are 1 to 4 ms longer, is busy enough to show in the trace at 11 s.

| guess | finding |
|---|---|
| the control streams collapse, [as they once did](many-small-senders.md) | only for the first 3 s. Later, all of a round's senders answer |
| 64 senders a round are too few | not the first cause: nearly none of those that are asked leaves |
| the senders offer nothing | true: 0 to 3 of about 64 offers name any flow, and hardly any route is on hold |

So the fault is in why an ingress plans no move. The next step is to print, in `query_or_offer`, whether its surveyed paths cross the tunnel that asks, and whether its map has a way round.
