# Relief among many small senders

**Problem.** In the worlds of servers behind gateways, a full trunk has some 500 routes on it, and none matters by itself. The rules of
relief were tuned on small networks, where one route fills a tunnel. With 1,000 nodes a site's death lost traffic for four seconds, and p99
excess stayed at 10 ms for 45 s after the site was back, against an ideal of 2.2.

All figures are from the simulator, with servers marked `transit = false`. *Lost* is the sum of each second's percentage after the largest
site dies, in a run cut down to that death at 12 s and its return at 26 s. Three figures are three seeds of 300 nodes.

## What a log of every step showed

| cause | cure | its gain alone |
|---|---|---|
| A route with one move waits 1.8 s for more room if its own relief leaves the tunnel overflowing. For a small sender that is always so | it waits only if it is short of what was released, or sends half the capacity | lost 6.4, 6.0, 2.5 to 4.1, 4.5, 1.2. p99 while the site is dead 4.0, 8.0, 1.3 ms to 1.7, 2.1, 1.3 |
| The ledger of releases hid load that came after them, for 1.5 s | raise each entry's starting load | on top of the first: 3.7, 3.7, 1.1 |
| A round went on waiting for silent senders after it had released enough, and its other senders heeded no other tunnel | end it then | 3.8, 4.0, 1.2 |
| A round took the overflow for over as soon as enough was released | judge by the present load | 3.8, 4.0, 1.1 |
| A released route waited up to 3 s for another tunnel's answer | 0.4 s | 4.1, 4.4, 1.1 |
| These four together | | 3.7, 3.4, 1.1. With 1,000 nodes 11.6 to 9.2 |
| A hasty claim was granted anything on an unmeasured tunnel, so 1,400 Mbit/s moved from one trunk of 400 to the next | once others have bet twice the known rate, a claim waits for the train | 1,000 nodes, two seeds: 9.2, 7.5 to 8.5, 7.1. With a longer wait at the ingress 8.2, 6.9 |
| Only flows 1.8 times too slow returned to a mended tunnel during their hold | all do | whole runs, last minute's p99: 2.99, 3.73, 1.31 ms to 1.73, 2.65, 0.99 |
| A gateway with over 64 links asks for grace, which put off the suspension of its busy links | it puts off only the end of the epoch, which is what costs tables | 1,000 nodes: outage p50 0.34 s to 0.25, p99 0.83 to 0.64 |

## What it costs
On 3,000 seeds of the search 93 networks failed before. With the first cure and the return for all it was 99, and flapping ones rose from 13 to 16:
the end of a shunning passed for a mend, long after any event. Only urgent flows take that risk now, and all the cures together gave 97, of which 13 flap.
That is no gain on small harsh networks, and may be a slight loss.

## A wrong guess
Each orderly restart of a server dropped the detours to it, and overflowed a trunk. We first widened the rule by which detours await their
destination, to no effect. The simulator simply did not restart as the daemon does: no record said that the node was stopping, no neighbour expected it back,
and no detours were handed over. It now does all three.

## Together
With 1,000 nodes and the whole run: last minute's p99 5.95 ms to 2.90, loss 0.176% to 0.129, outage p99 0.76 s to 0.43. The search's 3,000 seeds then had 94 failures, 12 of them flaps.

## The peak of control traffic
The mean node sends 760 to 830 kB in the first second, when all the load meets tunnels that nobody has measured, and at most 175 kB in any later one. It is nearly all trains.
We spread those that only the load calls for over 5 s. The peak did not fall (790 to 870 kB), probably because the first queries for room ask nearly every link anyway. It was not kept.

## A collapse of the control streams
The first run of 5,000 nodes had 1,084 stuck flows and 18 flaps, and still lost 0.6% half a minute after a cold start. With 2,500 nodes, the owner of a trunk that was
offered three times its rate asked 1,500 routes for offers every 0.4 s. That alone is nearly the 200 kB a second that a link's stream may carry. Notices, claims and reports of
failures then waited over a second, and 100,000 were dropped. Each round timed out and asked them all again.

| senders asked in a round | lost at 7 s and 15 s, % | flaps | dropped messages | longest outage after a site's death, s |
|---|---|---|---|---|
| up to 4,096 | 2.35, 1.13 | 68 | 102,648 | over 3 |
| 192 | 0.60, 0.04 | 0 | 923 | 0.67 |
| 64 | 0.01, 0 | 0 | 0 | 0.91 |
| 48, with longer turns for those passed over | 0.15, 0 | 0 | 0 | 0.67 |

We took 64. Traffic is uneven, so the heaviest few dozen routes carry much of the load, and those that were passed over sit out some rounds.

The next run of 5,000 nodes, with other fixes to leaves too, had 49 stuck flows and 5 flaps, and lost 0.09% for 0.11. Its outage p99 stayed at 1.35 s.

That tail is a gateway trying its idle tunnels to the dead site one after another, each with a hub's 400 ms of grace. That grace no longer puts off a suspension once another node has lost the hub.
With an eighth of the flows and only the site's death, p50 went from 0.23 s to 0.16, and p99 from 1.80 to 1.22. What is left is the wait for the last idle tunnel, the search among stale routes, and then a request across an ocean.
