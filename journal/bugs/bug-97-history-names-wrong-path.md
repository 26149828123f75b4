# The history named the wrong path, and called a longer path a queue

**Found by** reading [the history's](../history.md) and [the causes'](../causes.md) own notes at 0d14617.

**How it showed.** Behind a next hop, an entry named the shorter of two nearly equal paths though a hold kept the route on the other. A tunnel whose path grew longer was recorded as a queue for five seconds, and then as delay.

**Cause.** A node knows only its next hop and the metric, and takes the rest from its map. Distance is the least recent round trip, so a rise looks like a queue until it has lasted.

**Fix.** A path is named only if no second one fits the metric (`core/src/map/snapshot.rs`). Otherwise the shortest is kept as a `guess`, so that its nodes are still asked for the cause of a change.
A rise in a queue is held back for six more readings. If it has turned into distance by then it is a step in delay, dated from its start. If not, it is a queue from its start. Meanwhile the node names a gap.

**Tests.** `the_path_under_a_tunnel_grows_longer` now refuses a queue, and failed before. `a_path_that_the_neighbour_does_not_use_is_never_named` was expected to fail. It also wanted the shorter path named when the metric was exactly its length, which is wrong, as announcements leave out small changes; it now wants neither. Another test compares with a search of all paths on 2,000 random maps.

**Cost.** A queue shows after about ten seconds, where it took four. Where several paths are within a sixteenth of each other, as is common across an ocean, entries have `...` for the nodes behind the next hop.

**Flows that did not count as detoured.** In one benchmark run, flows that had left a narrow tunnel had no packet counted as detoured. I repeated that triangle twelve times, and it showed in three. In just those the route itself led through the relay, as its two ways differ by less than the noise. The flows were on no detour, so the count is right.
