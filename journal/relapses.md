# One record of relapses (bug 1164)

**The problem.** Four records each kept a link avoided by a timer of their own: the shun with its price, the bar, probation, and a wait in the estimate of loss. None saw a relay that stalls for 150 ms every 3 s. That is too short to suspend a link and loses nothing, so games came back to it and stayed, at a p99 of 131 ms beside 11.

**The design.** Suspensions, steps up of the loss and stalls are all *faults* in one record, with one term that doubles. The kind of fault decides only how strongly the link is avoided.

**Where to see a stall.**

| option | why not |
|---|---|
| the round trip | the neighbour's hold of the hello is subtracted, and the stall with it |
| the relay's own host delay | it is a median of seven seconds, so that one stall moves nothing. A higher quantile would charge every host whose machine hiccups twice |
| the neighbour's grace | it takes 25 s to tell two stalls from many, and misses stalls of the underlay |
| **the silence on a busy link** | built. It does not count while our own host runs late, so a fleet that is short of time prices nothing |

**What failed.**
- The first stall makes the link suspect, and the traffic leaves at once. The idle link showed no more stalls, so the flow came back after its hold and suffered for the next one. A link that has stalled is now pinged until the next stall is overdue.
- Silences on a link with bursts of loss did not count at first. But a paused relay may drop what waits, and was then never priced.
- Silences during a heavy loss counted at first. The pings then kept a narrow line lossy.
- Shunning after two spells of any loss would have sent games 300 ms round a loss of 5%. Only a loss of a quarter counts as an outage.

On real daemons the games now have a p99 of 14 ms, against 122 before, in one run of each.

**The bar for a load is gone.** A new policer that dropped over half was taken for a failure. Its tunnel was barred for a minute, and the load offered again to acquit it. Such a loss now gets a trial like any other, as a trial that first sends more does no harm. What fits then stays on the tunnel. That mended two known issues.

**A tunnel that drops one port,** and passes padding, still drew its traffic back after each term.

That is now handed to the ingresses. When a tunnel is barred for a loss of a quarter or more, its owner tells its senders. Each takes the tunnel for a dark path, which only tests in the likeness of its heaviest flow can open. Of ten seeds of `peak` that broke Repair by a blocked port, five no longer do. In three the first return already comes after 10 s.

| option | why not |
|---|---|
| longer terms | any return breaks Repair, and a long term breaks Locality once the fault has gone |
| no bar, and only the ingress's own verdict | that takes 4 to 6 s in place of 1, and over 10 s for TCP |
| telling the senders at the first loss | one packet of padding has passed by then, which it does two times in five on a tunnel that loses 60% of everything |
