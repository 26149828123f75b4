# Bug 1601: the status counts a node as reachable before packets for it pass

**How it showed.** A test restarted a node by a kill, waited until all nodes were reachable, and lost its first ping. The neighbour had delivered the ping, and dropped the answer for lack of a route.

**Cause.** The neighbour lost the node and found it again within a millisecond. The loss was published at once, and the return waited 20 ms for the next refresh. The kernel's route lingers through a loss, so the status saw nothing missing.

**Fix.** A node that has been lost or found does not count until that refresh. Packets in those 20 ms are still dropped, after a crash that has cost more.

**Not chosen.** To ask whether each prefix has a server would also leave out a node whose exit is only awaited. To refresh for each question would let monitoring undo the gathering of changes.

**Tests.** With twelve copies on two or three cores, `a_range_around_both_ends_of_a_tunnel_stays_sealed_and_only_the_tunnel_passes_it` failed 25 of 288 times before, and 0 of 120 after. `a_node_that_is_back_from_a_crash_counts_as_reachable_only_once_packets_for_it_pass` failed before.
