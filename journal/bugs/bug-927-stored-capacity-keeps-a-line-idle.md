# Bug 927: a stored capacity kept a wide line idle

Found by the tester of the operator's tools, a Claude model, on real daemons. 0.3.0 does the same.

**How it showed.** The state file had 1 Mbit/s for a line that had grown to 50. Flows lost 34% beside it for 50 to 83 s.

**Cause.** A hint was reported as a measured capacity, so no ingress claimed more. Trains cannot refute it, as it may be a policer's. Only a ramp could, which stays within a quarter of the limit until 2.5 s' worth has passed over it. A thin flow took the supposed room meanwhile, and spent the hold. Hints never aged either.

**Fix.** A stored hint that nothing has borne out is *hearsay*. It still bounds ordinary grants, but queries and claims are told that it is a lower bound. A pressing claim that it would keep out drops it, and the link is measured like a new one. So does the passing of ten minutes, if a train has shown more.

Two mistakes came first. Telling every probe so took the quota for new flows off a hinted tunnel, which an existing test caught.
And the first version failed half of the runs on real daemons, and a third of the seeds in virtual time. We blamed the schedule of trains, but starting that afresh did not help. Admission's account keeps the capacity until the next tick, and refused the very claim that had dropped the hint. That claim now waits for the tick.
One seed in 40 still failed. The full tunnel's report dated from before it overflowed, so no claim was pressing. A route whose own load overflows a tunnel now knows that without a report.

A configured `bandwidth` was hearsay too at first. [That was undone](bug-929-low-bandwidth-refuses-a-drain.md).

Not built: dropping a hint whenever a train beats it. A shaper's bucket lets trains pass too fast, so every restart would have let shortcuts overfill an unchanged line. A steeper ramp cannot refute more than about 30 Mbit/s within the allowance for test traffic.

**Cost.** Where the hint was a policer's and lost traffic has nowhere else to go, that traffic finds the policer again. A shortcut for flows that lose nothing still waits for a ramp, or for the ten minutes.

**Tests.** `the_stored_capacity_of_a_line_that_has_grown_keeps_no_lost_traffic_off_it` failed before.
