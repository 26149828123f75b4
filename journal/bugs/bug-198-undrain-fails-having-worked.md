# Bug 198: `neap undrain NAME` failed although it had worked

**Found by** a tester of earlier fixes, a Claude model that had not written them. The fix of bug 57 caused it.

**How it showed.** With one tunnel to a node drained here and another at the far end, the command undrained the first and exited with 1.

**Cause.** It sent a request for each tunnel, and failed if any was refused.

**Fix.** If any of the tunnels is drained here, only those are asked for.

**Test.** `a_name_that_a_tunnel_shares_with_its_neighbour_stands_for_all_tunnels_there_unless_told_otherwise` has the case, and failed before.

**Cost.** None.
