# Bug 1085: a sole relay's restart stranded a packet or two at another node

**Found by** running the tests of whole nodes on other seeds, by the Claude model that then made the fix.

**How it showed.** `a_group_that_was_open_is_still_open_after_its_gateways_restart` failed on 6 of 30 seeds, and later on 42 of 71.

**Cause.** After the goodbye, a sender got a stale route to the relay's leaf for a few milliseconds, as short as its old one. The neighbour that got those packets had its real route by the sender. Or it gave them only a second, as it had such a route itself.

**Fix.** While the relay says that it stops, a route that is still a last resort and has another next hop counts as one [from its last run](bug-222-restart-strands-packets.md).

**Wrong guesses.** Holding packets for 0.1 s after a repair did not help, as the route was lost and found again. Nor did giving each waiting packet the patience of the one before. And a wait of 2 s that began while the relay was still draining outlasted the packets' 4 s.

**Cost.** A path that fails just as a sole relay stops holds its packets for up to 0.75 s.
