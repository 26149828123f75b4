# Bug 164: a kill just after an address got a second node reset its new connections

**Found** by this round's second tester of the host and its tunnels, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The sender was killed within a second of a nearer node's appearing. All 12 connections at that node then went to the other.

**Cause.** The keeper's copy of the connections was only added to addresses that the state file listed already.

**Fix.** An address that only the keeper knows is taken up too. Its idle connections are taken to be at the node that the state gives for it.

**Test.** `connections_outlast_a_kill_that_comes_before_their_address_was_ever_saved`, which failed before.

**Cost.** If the state already lists both nodes, the one with the lower place in the file is a guess for connections that have been idle since before the second came.
