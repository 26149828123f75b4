# Bug 244: a relay's drain succeeded, and clients then moved to a narrow exit

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It came with the fix of bug 217: under 0d14617 the drain saw the loss, and undid itself.

**How it showed.** The other way to the exit was wide but long, so a second exit on a line of 2 Mbit/s became the nearest. The command exited with 0 after 7 s, and from 12 s on 1.8 of 5 Mbit/s arrived.

**Cause.** The check kept both ends of all traffic, though a drain changes which node of a prefix is nearest. Only the watch could see that, and it ended before a client leaves its exit.

**Fix.** `map/later.rs` asks each sender whose way to a shared prefix's node is lengthened for the other nodes that it accepts, and picks the one that it would go over to. The traffic must fit both before and after that move. If clients are to change their exit, the command also watches again after 13 s.

**Test.** `the_drain_of_a_relay_or_a_tunnel_counts_the_traffic_at_the_node_that_it_makes_the_nearest`. The second watch was tried only by script, behind a shaper with a bucket of 200 kB. The drain undid itself after 20 s, and the client was back 12 s later.

**Cost.** More questions in a check, and about 18 s for a drain that changes exits. A gateway whose choice is on hold moves too late for the watch, so there only the check guards it. The traffic of a sender of 0d14617 is taken to stay.

**A mistake on the way.** The command did not count packets while it waited for the second watch. The tester of the fix, a Claude model, showed that one early ping was then dated to the end, and failed the drain. It now goes on counting. Only that tester's script shows this, as a test would take over 20 s.
