# The restart gate gave up on a slow neighbour after 1 s

**Found by** the seeded search, as seed 5006249.

**How it showed.** A restarted node offered transit without the table of a live neighbour, whose tunnel had a queue of a second.

**Cause.** A neighbour counted as absent until its epoch had begun, which takes a round trip or more, even while its greetings were arriving.

**Fix.** Any packet from a neighbour shows that it is alive, and its table is then awaited for 6 s. One that sends nothing is awaited for 3 s, which
is longer than the round trip of any tunnel for which Repair is promised. A neighbour that is silent for longer cannot be told from a dead one.

**Tests.** `a_restarted_node_waits_for_a_neighbour_behind_a_long_queue` and `a_restarted_node_waits_for_a_neighbour_that_stands_still_for_two_seconds` failed before.
`a_dead_neighbour_holds_the_gate_up_for_three_seconds` bounds the cost.

**The first fix missed built-in tunnels,** as a tester, a Claude model, showed on real daemons. There the first greeting comes only after two round trips, and the answer to the handshake
did not count. It does now. `a_node_that_starts_waits_for_a_far_neighbour_that_has_answered_its_handshake` failed before, at 3.0 s.

**Cost.** A node that restarts while one of its peers is dead relays again after 3 s, where it took 1 s. Its own traffic does not wait.
