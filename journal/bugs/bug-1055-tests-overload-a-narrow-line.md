# Bug 1055: tests of loss keep a narrow line overloaded

Found on real daemons by a tester of the fixes to routing, a Claude model. 0.4.0 has it too.

**How it showed.** After 5 s of loss on a line of 256 kbit/s, a flow of 120 kbit/s lost a quarter for good.

**Cause.** Padding and beats came to 43 kB/s while a loss was in doubt, whatever the line carried. The loss that they caused kept it in doubt.
In the simulator the beats could also keep a shallow queue so full that no hello fitted into it. With no samples the doubt never ended, and the tunnel went down again and again.

**Tried, and failed.** Hurrying the tests for only 10 s in each 30 on a lossy link with data. Nothing was lost in the pauses, but the link was not cleared in them, and each new spell lost half.
Also letting the data count as evidence in the pauses mended one of three runs of the tester's case.

**Dropped on paper.** Halving the tests' rate at each loss, as TCP does, would slow the return to a wide line after any long loss. A share of the most that the line ever carried would miss a line that has been throttled since.

**Fix.** An overloaded line delivers all that it can. So after 0.5 s in a new queue, or 8 s of loss, the tests get half of what arrived meanwhile beyond the data. They also slow down while no hello is echoed.

| 96 simulated lines of 64 kbit/s to 1 Mbit/s, three draws each | before | after |
|---|---|---|
| still lose data from 19 s after the spell | over 30 | 0 |

Three lines of 64 kbit/s with shallow queues still count as lossy a minute later, though they lose nothing.

That passed the tester's case with a kernel shaper, but not the one whose fault drops data before the bottleneck. There the tests first reached the line as the fault ended, and cost 11 packets. So beside data, tests of a recovery now add only a quarter from the start. Both cases pass.

**Test.** `the_tests_of_a_spell_of_loss_do_not_keep_a_narrow_line_overloaded` failed before. It now has 60 kinds of line, with policers and deep queues.

**Cost.** A narrow line takes up to a minute to count as sound again. A wide one that has lost about half for over 8 s takes a few seconds longer. Behind a policer the tests can still cause loss for those 8 s.
