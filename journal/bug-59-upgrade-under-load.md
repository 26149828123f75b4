# 59. A rolling upgrade under load loses packets, and a restart can reorder them

Not reached, and it has no test yet. Found by [the independent check](independent-check.md) and in [the work on restarts](restarts.md), by models.

A rolling upgrade under load lost 3.5 to 5%. Packets are overtaken while their receiver restarts, and are lost if the service manager takes over a second. Bugs 48 and 50 are probably most of the loss.
The work on bug 47 added a lead: after a restart a neighbour can use a slower tunnel for some tenths of a second, as the better one returns on probation.
