# Bug 1864: busy pools confirmed one name twice

**Found by** a Claude model that tested the first fixes of pools, before any release.

**How it showed.** Up to a tenth of contested names were confirmed at two sites.

**Cause.** The jam of bug 1860 dropped errands, and a silent gateway of another pool is done without.

**Fix.** As for bug 1860.

**Test.** The same.

**Cost.** A gateway that takes over 1.5 s is still done without.
