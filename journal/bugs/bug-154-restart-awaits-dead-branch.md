# A restart without state held a dead branch's traffic back from the hub

**Found by** a tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** 3 s of it were lost at each such restart, and at the upgrade. 0d14617 lost none.

**Cause.** The branch's route led into the device for the hub's sake, so the new daemon took it for reachable, and waited for its node.

**Fix.** Partly fixed. Such a route has a metric of its own, and is not waited for.

Still open: 0d14617 notes neither there nor in its file which nodes it could reach, so the upgrade waits once, for 4 s at most. Ending the wait once the neighbours have been heard would give a live branch's traffic to the hub when several nodes restart together, which was bug 14. `an_upgrade_does_not_wait_for_a_prefix_that_was_lost_already` is expected to fail.

**Test.** `a_start_without_state_does_not_wait_for_a_prefix_that_was_lost_already`, which failed before. Its first version asked `neap why`, which does not show the wait.

**Cost.** One more change of route for such a prefix. A branch that was lost less than 15 s before is still waited for.
