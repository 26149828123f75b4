# Bug 1771: the kernel never again relays to a node that has restarted

Found by a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** A stray ping waited at the relay for its source to be announced. After a neighbour's restart, the daemon relayed to that neighbour for good.

**Cause.** The director kept every node that it had ever held for as long as any packet waited.

**Fix.** The held nodes are computed afresh: those that the snapshot awaits, and those for which transit is waiting now.

**Cost.** While packets wait, the control thread copies that set in each turn.

**Test.** `the_kernel_relays_to_a_node_that_has_restarted_though_other_packets_always_wait`.
