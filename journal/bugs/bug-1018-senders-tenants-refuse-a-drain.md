# Bug 1018: a sender's tenants had a relay's drain refused

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 925 caused it.

**Cause.** Every node whose tunnel gained traffic counted as a relay of all the moved traffic.

**Fix.** The check notes which traffic each node would newly send on, and compares tenants only for that.

**Test.** `the_tenants_of_one_sender_refuse_no_drain_for_anothers_traffic`, which failed before. The tester's script passed.

**Cost.** A stricter relay is now named even if it would gain only a trickle.
