# Bug 262: each restart took some of the last run's rules and routes away for a moment

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a gap in the fixes of bugs 18, 19, 20 and 207.

**How it showed.** In a hub's restart a dead branch's packet circled 32 times. An exit's client leaked the calls of an announced address, and a gateway lost packets for its own networks.

**Cause.** A new daemon finds out what it needs in several steps, and made the kernel match after each.

**Fix.** While it takes over, it only adds to the fence, and only reads the rules. At the end it replaces the rules, then removes the routes in another table, and then the rest of the old fence. That fixes bug 263 too.

**Test.** `a_restart_of_a_hub_keeps_what_stops_a_dead_branchs_packets_from_circling`, and two in `operate/taking_over.rs`. They watch the kernel's notices for any deletion, and failed before. The tester's four scripts pass.

**Cost.** One more reading of the rules at a start. The way past the overlay for a lost peer's calls (bug 183) still goes until its name is looked up again, which carries no user's traffic.
