# Bug 1741: a cut join after a leave could not be repeated

**Found by** a Claude model's check of the pools and the policy of 0.5.0.

**How it showed.** The second try was refused its own name.

**Cause.** After a leave, each try made a new key and forgot the last.

**Fix.** As for bug 1740.

**Test.** The same.

**Cost.** The same.
