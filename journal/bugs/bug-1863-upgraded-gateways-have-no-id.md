# Bug 1863: upgraded gateways had no free id

**Found by** a Claude model that tested the first fixes of pools, before any release.

**How it showed.** A node's network covered all the pool's ids.

**Cause.** The fix of bug 1726 barred them all.

**Fix.** A gateway that has no other ids goes on giving those, as before. It never gives a node's own address.

**Test.** The script that showed it. The project has no test of its own for this.

**Cost.** Such members overlap that network until the policy is written anew.
