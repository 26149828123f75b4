# The restart gate on a late host (bug 480)

**Problem.** The gate gave up on a live neighbour's table after 6 s, so that one bad tunnel cannot keep a node from relaying. On an overloaded machine sound tunnels take that long.

**Chosen.** While either host is late by its grace, the gate waits for as long as the neighbour gives signs of life, up to a minute. A late host also adds its grace to the 3 s
for a first sign. Hosts that are on time wait as before. That cost too much Repair, and was narrowed as the last section says.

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

## A host's own stalls count only in proportion (bug 673)

A real relay with a one-way tunnel, by which it heard greetings and never a table, was killed and started. One stall of 150 ms in its start kept it from relaying for 20.5 s, and one every 8 s
for 60 s. 6485eab took 6.05 s in both. The grace of a start lets a single stall count as lateness, and any lateness bought the whole minute.

The gate now adds up its own host's stalls. The same fleets give these numbers of restarts that relayed early:

| its own stalls add | `speed` 0.036 | 0.03 | 0.024 |
|---|---|---|---|
| nothing | none | 0, 0, 2, 0 | 6, 5, 8, 2 |
| **twice their length** | none | none | none |
| four times, or the whole minute | none | none | none |

The last two rows also had the same false downs and loss in all twelve runs. A neighbour tells only its grace, so a late one still gets the whole minute. That needs an epoch, which a one-way tunnel never has.
