# One table of what to avoid, and why polls stay

**Question.** Could the egress report each suffering flow, and the ingress keep one table of what to avoid, in place of polls, path tests, three kinds of victim and the prices of bursts?

**Built.** The table. A verdict is now a path and a set of *kinds of flow*: one flow, a service, a priority or all. That set decides which flows leave, which new ones keep off, and what a test packet looks like.
It replaces four structures that each said a part of this. Flows that have no way round share one table too, without the early return from a last resort and the expiry after an hour.
The saved form is that of 0.4.1, so an upgrade keeps its dark paths.

Polls now fall with the traffic that they watch. A thin route is polled about every fourth packet, and at least every 9 s. Traces are kept by path, so a path with a round trip of over 0.7 s can get a verdict at all.
A sealed packet that a relay has altered is not counted, so that relay is left like one that drops it.

**Not built.** These were rejected by argument, and not by a prototype.

| idea | why not |
|---|---|
| reports in place of polls | An egress cannot report a flow of which nothing has ever arrived, and that is the usual dark flow. It cannot tell a silent flow from one that has ended. The egresses of 0.4.1 and `neap sla` need polls anyway |
| a timed return in place of path tests | Real traffic would meet a lasting fault again at every return, and each time break Repair |

The prices of bursts were switched off and stay: flows that pause then try a narrow line again and again (`paused_flows`).

**Cost.** Without the early return from a last resort, a flow on real daemons lost 35% for 59 s after the mend, against 12 s. That was bug 987 again, so a route has that rule back. Where under one packet a second goes to a node, a dark path is found up to 6 s later.

**Tests.** `dark_paths`, `last_resorts` and `sick_gateways` in `crates/node/tests/node`, with `polls_fall_with_the_traffic_that_they_watch`.
