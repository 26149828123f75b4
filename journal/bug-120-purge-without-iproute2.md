# 120. Without iproute2, a purge left the routes and the device in silence

Partly fixed. Found at 0d14617 by the first test of the operator's tools in this round, by a Claude model that had not written the code.

**Cause.** The purge runs `ip` and hides its errors, and the package did not depend on iproute2.

**Fix.** It does now. A purge after iproute2 has been removed too still leaves them until the next boot, and says so.

**Test.** None in the project, and the package was not built again.
