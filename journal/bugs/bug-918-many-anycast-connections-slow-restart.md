# Bug 918: many anycast connections slow a restart (partly fixed)

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** With 220,000 remembered flows, an orderly restart held all the node's packets for 1,149 to 1,321 ms, where two round trips and 35 ms are promised.

**Cause.** The next daemon took each connection up twice, from the state and from the mirror, with three system calls in all, into a table that kept growing.

**Fix.** The mirror's list replaces the state's, the table grows once, and the new mirror is one write. Three runs of the case on a busy machine then waited 257, 291 and 366 ms, and its control 23 ms. The last is over the case's own limit of 300 ms. DNS queries, the likeliest source of so many flows, no longer fill the table ([bug 909](bug-909-drained-anycast-keeps-queries.md)).

**Still open.** The wait still grows with the connections, as they are written to the state, read and inserted before the first packet. The lead is to take them up in the background, and hold only packets to anycast addresses meanwhile. That was not attempted.

**Tests.** `a_new_daemon_takes_up_each_connection_once_and_mirrors_all_in_one_write` failed before, with 300 writes for 100 connections. `a_start_takes_hardly_longer_with_many_connections` is expected to fail. It measures real time, so it runs only on request.

**Cost.** None.
