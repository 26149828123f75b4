# Bug 1804: a few TCP transfers push light flows onto a path eight times longer, even a metered one, for a minute

**Found by** a Claude model's check of the core of 0.5.0, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2.** It takes only plain use. Promises R15 ("light flows go first"), B6 and RU2. design/routing.md says that TCP's filling a tunnel "is no overload, because light flows pass them in Neap's queue", and that "many light ones stay". It is the first lead under Core in the list of leads, but needs 8 connections and not 50.

**How it showed.** Three unclassed games of 0.1 Mbit/s run on a line of 10 Mbit/s and 5 ms. 16 cubic connections begin together. Within a second the ingress moves all three games, and none of the TCP, to a path of 40 ms: "the path was overloaded". They stay for the 60 s of the hold, and then return to 7 ms, with the same TCP still running. It is the same whether or not the long path is metered. Games of a `high` class stay.

**How often**, at 10 Mbit/s:

| TCP | runs that fail |
|---|---|
| 16 cubic (the default of the script) | 4 of 4 |
| 40 cubic | 1 of 2 |
| 8 reno | 1 of 2 |
| 8 to 40 BBR | 7 of 9 |
| 1, 2 or 4 BBR | 0 of 6 |
| none (the control) | 0 of 1 |

At 20 Mbit/s it showed with 40 and 110 BBR connections, and not with 8 or 60. At 40 Mbit/s it did not show with 8 or 40. Version 0.4.1 does it too, in two runs of three.

**Cause**, from reading. The owner counts all traffic as firm until it has passed the flow queue, and a TCP flow until it has sent 8 packets in one census of 0.5 s (`packet/src/queue/subqueue.rs:44` to `:56`, `core/src/link/capacity/load.rs:71` to `:80`). So the slow starts look like a firm overload. The ingress then spares the flows that `is_bulk` (`core/src/ingress/plan.rs:296`), or that may not pay (`plan/metered.rs:50`). Only the games are left to shed, and it moves them although they are 3% of the line and cannot end the overflow.

**Test.** There is none yet.
