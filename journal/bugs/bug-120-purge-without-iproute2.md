# 120. Without iproute2, a purge left the routes and the device in silence

Found at 0d14617 by the first test of the operator's tools, by a Claude model that had not written the code.

**Cause.** The purge runs `ip` and hides its errors, and the package did not depend on iproute2.

**Fix.** It does now. A purge after iproute2 has been removed too still leaves them until the next boot, and says so.

**Test.** `a_purge_leaves_nothing_or_says_that_it_lacks_iproute2` runs the purge script on a host that a daemon has left, with and without `ip`. `the_package_depends_on_the_programs_that_its_purge_needs` reads the dependency. Both were written after the fix.
