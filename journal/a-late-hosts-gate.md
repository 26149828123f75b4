# The restart gate on a late host (bug 480)

**Problem.** The gate gave up on a live neighbour's table after 6 s, so that one bad tunnel cannot keep a node from relaying. On an overloaded machine sound tunnels take that long.

**Chosen.** While either host is late by its grace, the gate waits for as long as the neighbour gives signs of life, up to a minute. A late host also adds its grace to the 3 s
for a first sign. Hosts that are on time wait as before. The price is Repair where a late host also has a tunnel that is alive but carries no table.

Fifty simulated daemons share one core, and a site of them restarts. Four seeds each:

| `speed` | restarts that relayed early, before | after | false downs, before | after |
|---|---|---|---|---|
| 0.045 | 0, 0, 0, 0 | none | none | none |
| 0.036 | 0, 1, 1, 0 | none | 2, 11, 11, 0 | 2, 11, 10, 0 |
| 0.03 | 2, 1, 3, 0 | none | 24, 33, 21, 36 | 22, 60, 17, 34 |
| 0.024 | 7, 5, 7, 7 | none | 171, 193, 132, 117 | 65, 137, 87, 61 |

Loss was 23 to 35% against 29 to 40% at 0.024, and 13 to 14% against 9 to 14% at 0.03.

**Not built:** opening for each neighbour. Routes and waypoints already lead only to neighbours whose tables have come, so it would be loop-free. But the node would announce
routes from a part of the tables, which the promise and its judge forbid. A fixed 3 s more [had been tried](a-thousand-daemons-headroom.md), and gained little.
