# Bug 164: a kill just after an address got a second node reset its new connections

**Found** by a second tester of the host and its tunnels, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The sender was killed within a second of a nearer node's appearing. All 12 connections at that node then went to the other.

**Cause.** The keeper's copy of the connections was only added to addresses that the state file listed already.

**Fix.** An address that only the keeper knows is taken up too. Its idle connections are taken to be at the node that the state gives for it.

That first version still broke one connection in each round of the tester's script. The fix of bug 167 had the state list both nodes at once, so the guess for idle connections was wrong.
The address's connections are now saved in that same write.

**Test.** `connections_outlast_a_kill_that_comes_before_their_address_was_ever_saved`, which failed before. Only the tester's script shows the second part.

**Cost.** If another write falls into the few milliseconds between the record and that one, the node is a guess for connections that have been idle since before the second came.
