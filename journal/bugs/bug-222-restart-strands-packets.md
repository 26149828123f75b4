# Bug 222: packets for a restarting node were stranded at a relay

**Found** by a tester that checked a record of clients' packets, a Claude model that had not written the code, on real daemons. 0d14617 passes its script, and it is not known which fix brought it.

**How it showed.** One orderly restart lost 4 to 18 packets of a far sender, as `guard_drops` at its neighbour.

**Cause.** The sender had lost its route, and then found a stale one by another neighbour, so it let its packets go. That neighbour's real route came back by way of the sender, which was on their trail.

**Fix** (`node/returns.rs`). Once a stopping node's route is lost or repaired, a clearly longer route by another neighbour is not taken until the node's new record has come, or for half a second.

**A mistake on the way.** The first version held an equal route too. That cost senders with two equal ways a third round trip, and failed the test of the longest wait in three runs of five.

**Test.** `packets_take_no_other_neighbours_longer_route_to_a_node_that_has_left_until_it_is_heard_of_again`. The tester's script failed before, and passed four times after, with the node down for 0 to 1 s.

**Cost.** Packets wait up to 0.5 s, where it was 0.1, if their path fails within 12 s of their destination's drain.

**A second fix.** A stale route that lasted longer, or was within a quarter of the old one, could still strand packets. But a route names the edition of its destination's record. One that names the edition which says "stopping" is surely from the last run, so it is not taken for 0.75 s, whatever its length. A route from the new run names another, and costs no further round trip.
`packets_take_no_stale_route_however_short_it_is_or_long_it_lasts` failed before. If a path fails just as its destination stops, packets now wait up to 0.75 s. A longer wait, and then a restart of 3 s, would outlast them. A drained node of 0.4.0 does not say that it stops.
