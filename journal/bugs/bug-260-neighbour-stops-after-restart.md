# Bug 260: a node that was back from a restart lost packets when its neighbour went 0.2 s later

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. 0d14617 loses more.

**How it showed.** A far sender lost 3 to 16 packets, in half of all restarts of a whole site.

**Cause.** The node's first route came by its neighbour, which was stopping. The sender took it, since a route by the old link never counted as worse, and stopped awaiting the node. Then the neighbour said goodbye, and nobody held packets until the next route came.

**Fix.** A route that has become a last resort during the restart is worse by any link, until the node is back by a sound one (`node/returns.rs`). A node is also awaited for a second after its return (`node/restarts.rs`).

**Test.** `packets_do_not_follow_the_old_way_through_a_relay_that_has_begun_to_stop_meanwhile`, for the first half. It was written with the fix, and not run without it. Only the tester's script shows both halves: it lost packets in 8 restarts of 8 before, and in none of 8 after.

**Cost.** If a node's only relay is drained during that node's restart, its packets wait 0.75 s longer.
