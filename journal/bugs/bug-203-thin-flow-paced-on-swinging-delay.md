# Bug 203: a thin flow was paced on a line that lost nothing

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. The fix of bug 129 had caused it.

**How it showed.** A flow of 0.6 Mbit/s lost 7 to 19% to the pace on a line of 20, whose delay climbed by 200 ms and fell back.

**Cause.** Under 100 packets a second could now call for a trial on delay alone, and the delay's fall confirmed it.

**Fix.** So few packets call for one only if some are lost, as they are in a line that overflows.

**Test.** `a_thin_flow_is_not_paced_on_a_line_whose_delay_swings_and_that_loses_nothing`, which failed before.

**Cost.** A slow line with a deep buffer is paced only once that buffer is full.
