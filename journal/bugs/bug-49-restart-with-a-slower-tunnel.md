# 49. A neighbour dropped packets for a node that was already back

Fixed. Found by the check of a record of clients' packets under faults at 0d14617, by a model that had not written the code.

**How it showed.** A neighbour whose own tunnel was the slower way lost 5 to 7 packets at nearly every restart.

**Cause.** The new daemon's record came by the fast way, and took the node off the list of those that packets may wait for. It was still on the list of those whose packets are held back, so these were dropped.

**Fix.** Every node that is held back is also awaited.

**Wrong guess.** The first test had one stream, and passed on the old program: on resting links the news came too late to show the bug. With streams on all tunnels it failed three times of three.

**Test.** `a_restart_loses_nothing_from_a_neighbour_whose_own_tunnel_is_the_slower_way`.
