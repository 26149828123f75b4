# The history can name the wrong path, and calls a longer path a queue

**Found by** reading [the history's](history.md) and [the causes'](causes.md) own notes at 0d14617. **Still open.**

**How it shows.** Behind a next hop, an entry names the shorter of two nearly equal paths though a hold keeps the route on the other. A tunnel whose path grows longer is recorded as a queue for five seconds, and then as delay.
In one benchmark run, flows that had left a narrow tunnel did not count as detoured. That was not looked into.

**Cause.** A node knows only its next hop and the metric, and takes the rest from its map. Distance is the least recent round trip, so a rise looks like a queue until it has lasted.

**Not fixed.** Naming no path where a second one fits the metric needs a search for the second best. Dropping a queue entry that a rise in delay follows could hide a real queue that lasts. Neither was tried.
`neap history DESTINATION` asks each node for its own next hop, so it does not rest on the named path while the nodes answer.

**Test.** `a_path_that_the_neighbour_does_not_use_is_never_named`, which is expected to fail.
