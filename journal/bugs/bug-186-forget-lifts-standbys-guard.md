# Bug 186: forgetting a gateway lifted the guard of a standby that was long dead

**Found** as a lead by a tester, a Claude model that had not written the code, and confirmed on real daemons by the test.

**How it showed.** After `neap forget` of one gateway, its network took the default route, though another gateway had it and had not been forgotten.

**Cause.** A node's claims leave the directory ten minutes after its last route. Only the state still lists them, and `forget` did not look there.

**Fix.** `forget` leaves the guards of what such a node lists, until that one is forgotten too.

**Test.** `forgetting_a_gateway_leaves_the_guard_of_a_standby_that_is_long_dead`, which failed before on the leak.

**Cost.** A gateway that was replaced long ago must be forgotten as well. A live node that withdraws a prefix still lifts its guard, whoever had it long ago.
