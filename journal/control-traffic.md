# Control traffic, and the budget of the stream

## Where the bytes went

The aim was 6 kB/s a node on `tidewell-quiet`. Each packet was counted by its kind, headers included, in kB/s a node.

| | hellos | beats | refreshes of detours | the stream's headers and acknowledgements | trains |
|---|---|---|---|---|---|
| `tidewell-quiet` | 6.85 | 2.03 | 0 | 0 | 0 |
| `tidewell-sessions` | 6.89 | 2.10 | 1.6 | 0.7 | 1.6, in the first minute |
| `tidewell-skew` | 6.92 | 4.28 | 8.7 | 1.9 | 0.2 |

A hello is 88 bytes, of which 53 are those of an empty packet. So no encoding could have met the aim: there had to be fewer packets.

| change | `tidewell-quiet` |
|---|---|
| at first | 8.9 |
| links without data rest, at one hello a second | 7.0 |
| [the finer margin](directions.md). Routes use fewer tunnels, and more of them in both directions, which needs no beats | 6.1 |
| a settled clock rides in one hello a second, unless the link is full | 5.8 |

Skew's extra traffic is mostly no waste. Its tunnels are often used one way only, which needs beats, and it has five times the refreshes. But a refresh carried each hop's report out and then home.
Filling them in on the way home halved those 8.7 kB/s.

## Resting

- **Taking turns.** Two ends that each send once a second hold an echo for up to that long, and drift of 400 ppm is then 0.4 ms of a round trip. So one end answers the other within a round of hellos, and the filters are as they were.
- **A resting link measures nothing new.** An odd sample only wakes it. Otherwise each filter would have needed a second set of time constants.
- **News wakes every link.** When a site dies, the way round is often an idle tunnel to the same site. At first a woken link waited for a hello to be missed, and p99 outage on `tidewell-faults` was 0.51, 0.66 and 0.49 s where it had been 0.37, 0.59 and 0.47. It is now probed at once.
- **The virtual clocks** steer by samples that are 2 s old. They are extrapolated, and the rate follows more slowly.
- **A slow host** measures its delay by the hellos that it gets, and one a second made that figure jump. Its links stay awake.
- **A lost hello left it nobody's turn.** I had counted on the probes to wake the link, but on a short one they are answered within a tick. A review found it. The rest now watches for hellos itself.

Sixty idle real daemons with 470 tunnels took 0.45% of a core each where they had taken 0.61%, over 120 s and side by side, and sent 1.4 kB/s instead of 6.9. On a host so busy that they waited for a core 13% of the time, they sent 6.7.
An idle node still ticks nine times a second. Five would do, but it would then notice a surge 55 ms later.

## A table that took 5.4 s

On one network of four, `tidewell-churn` broke Safe restart: a restarted node gave up waiting for one neighbour's table, which took 5.4 s where the others took under 0.7.
The first response was to wait 6 s instead of 3. Printing the senders' state showed the cause. The neighbour's budget had been cut from 200 kB/s to its floor of 1.5, half a second *before* the restart.

A trial of the budget began with any segment, and on a long link under churn some segment is always unacknowledged. So the trial held a second or two of light news, all delivered.
Then the far node died, and the storm of news that its death caused went into the void. Under 40% had arrived, the silence was less than half of the trial, and the
rate "delivered" was merely that of the light news. The guess that the cut outlasts the epoch was right, but that is wanted: a slow tunnel would otherwise end its epochs for ever.

| rule for a trial | a dead neighbour | an outage of 0.5 s | the same, after one lost segment |
|---|---|---|---|
| from any segment until now, unless half of it was silent | cut | | |
| from a repeat until the last arrival, unless half of it was silent | right | right | cut |
| **the same without the rule about silence, but two must fail in a row** | right | right | right |

A queue of 100 ms still cuts after one trial. The tests of slow tunnels, from 2 kB/s up, pass unchanged. The gate still waits 6 s, which a tunnel that really is slow needs.

## Five thousand nodes

`neap-lab generate provider --nodes N --tunnels 8N --flows 8N --load 1.3 --sessions 60 --faults 2`, for 100 s: a cut, and then a dead site. Every verdict was kept.

| nodes | 1,000 | 5,000 |
|---|---|---|
| processor time, s | 300 | 5,040 |
| memory, GiB | 1.6 | 40 |
| memory for each route, kB | 1.7 | 1.7 |
| worst outage, s | 0.30 | 0.45 |
| control a node, in a minute with the dead site, kB/s | 11.7 | 11.5 |

One node's memory grows in proportion to the network, since it has a route to every other and a map. So the simulator's, which holds them all, grows with the square. Its time lies between the two: the start
and the dead site touch every route, and the rest is hellos. A profile showed nothing that grows faster than the routes, and no function over 7%.

## The mechanism in 0.5.0

The design page had these details until it was cut down to what an operator sees.

Messages wait for a link's stream in lanes, so that no kind starves another. A segment takes repairs and Requests, and then the lanes in this order. While segments leave messages behind, the lanes take turns to come first.

| lane | messages | turns in 12 | while it is crowded |
|---|---|---|---|
| alarm | Report, Turned back, Evict, the notice Shifted, Attachment, Clash, Train report | 2 | |
| negotiation | queries, surveys, claims, Solicit, Offer, Release, Amend | 2 | a detour's survey is turned back |
| table | other updates, the message Shifted, members, records | 2 | |
| map | Subscribe, Map | 2 | |
| upkeep | refreshes | 1 | a detour's is turned back, and the vector's dropped |
| suspicion | urgent Polls and Receipts, traces | 1 | Polls and traces are dropped |
| census | Census | 1 | |
| routine | other polls and their answers | 1 | polls are dropped |

A lane is *crowded* while it holds over 4,400 bytes, and more than the stream carries in 150 ms. A question is refused if its lane is crowded onwards or on the way back. An answer never is.
Beyond their turns, the last three lanes leave 4 of the 32 segments and 6 kB of the burst unused, and the census twice that.
