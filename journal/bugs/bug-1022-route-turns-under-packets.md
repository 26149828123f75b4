# Bug 1022: a drain lost packets whose route turned round

**Found by** the seeded test of planned work, `restarts_drains_and_reloads_lose_nothing`, written by the Claude model that then made the fix.

**How it showed.** About one seed in a hundred lost one packet, as a `guard_drop`. This may be the packet that rolling upgrades lost now and then.

**Cause.** A relay changed its next hop to the node from which packets were still on their way.

**Fix.** Such a packet takes the next hop of the last second, if that link is in the same epoch and not on its trail. The trail still forbids every loop, and the restart gate applies as ever.

**Test.** The seeded test, whose seed 0 failed before.

**Cost.** A node keeps up to seven earlier tables, which share their pages.
