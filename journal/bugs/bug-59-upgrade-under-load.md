# 59. A rolling upgrade under load lost packets, and a restart could reorder them

Fixed, except that the upgrade from 0d14617 still has that release's losses. Found by [the independent check](../independent-check.md) and in [the work on restarts](../restarts.md), by models.

**How it showed.** A rolling upgrade under load lost 3.5 to 5%. Packets were overtaken while their receiver restarted, and were lost if the service manager took over a second.

**Causes.** Bugs 47, 48 and 50 were the loss of the nodes' own packets. Waiting packets left in whichever batch came next, so another thread could pass them. And every packet was given up after 1 s, though the keeper waits for 3.5.

**Fix.** Later packets queue behind those that wait (bug 50), and the lines stay locked until what has left them is sent. Packets for a node that has just said that it stops wait until it has been gone for 4 s. The keeper discards the device's packets only after a kill.
A node that has long been drained says nothing new to those beyond its neighbours, so they wait for 1 s as before. Waiting longer for every drained node would deliver old packets after a mere cut. If a node finds that it has been paused, it drops all that waits.

**Cost.** After a stop for good, the node's prefixes stay routed for 4 s instead of 1 before programs get errors.

**Test.** `a_restart_that_takes_over_two_seconds_loses_nothing_and_keeps_the_order`, which failed before for its loss. No test of the project shows the race between threads.

**Figures.** See [the work on restarts](../restarts.md#under-load).
