# Bug 913: after crossed calls on two paths, keys were never changed

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** Both ends had an `endpoint`, one of them a second address or of the other IP version, and they started together. The tunnel came up, its keys got 181 s old, and it then failed for over a second.

**Cause.** Each end held the path of its own handshake. It took the peer's packets on the other path for stragglers, with no limit in time. Every later call came by the other path, and was turned away as a clone's.

**Fix.** A path on which the peer is not heard is given up for the one on which it is, after a second and two round trips. The end with the higher key waits five times as long, so only one moves. It does move in the end, since a peer of 0.4.0 never will.

That passed the case, but not the whole test, which also has calls cross at the end of an outage. My reading was that both ends can follow at once, and then keep changing places. A tunnel that has gone back to its previous path three times in quick succession now waits in the same way, and with that the test passes.

**Test.** `ends_whose_calls_crossed_on_two_paths_go_on_changing_their_keys`, which failed before.

**Cost.** A peer that changes between the same two addresses four times in quick succession is followed the next time only after up to 5 s and ten round trips, or when its link fails.
