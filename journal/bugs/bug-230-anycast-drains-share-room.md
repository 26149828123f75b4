# Bug 230: two drains of anycast nodes count on the same room

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it shows.** Two of three nodes are drained in turn, each with 6 Mbit/s of running UDP, and the way to the third carries 9. Both drains succeed, and 8 of 12 Mbit/s arrive after the stops.

**Cause.** Running connections stay with a drained node, so the first drain's traffic has not moved when its turn ends. The second check adds only its own node's traffic.

**Fix.** The check places the traffic a second time, with what drained nodes still serve moved to their heirs (`map/later.rs`). That holds for any drain that moves traffic or gives up a prefix, and for any shared prefix. One placement for both would count on room that is only freed later. A shortage that would come without this drain too is not held against it.

**Test.** `connections_that_have_stayed_with_a_drained_node_count_against_the_drains_that_they_bear_on`.

**Cost.** A node that stays drained for long, with connections, keeps their room on the way to its heir from other drains.
