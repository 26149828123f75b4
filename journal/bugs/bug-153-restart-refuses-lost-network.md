# A restart gave errors for a lost network that a wider prefix served

**Found by** a tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** Programs got errors for two round trips at each restart. 0d14617 gave none.

**Cause.** A lost prefix kept its route only under a reachable one, and a new daemon has yet to hear of any.

**Fix.** It also keeps it while the one around it is awaited. The test of blocks, whose model had to learn that, then showed that a block's lost member got its guard late, which is mended too.

**Test.** `a_restart_refuses_nothing_of_a_lost_network_that_a_wider_prefix_serves`, which failed before.

**Cost.** When the wider prefix's node is lost, such a network is refused 4 s later than it was.
