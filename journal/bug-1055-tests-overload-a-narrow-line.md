# Bug 1055: tests of loss keep a narrow line overloaded

Found on real daemons by a tester of the fixes to routing, a Claude model. 0.4.0 has it too. **Open.**

**How it shows.** After 5 s of loss on a line of 256 kbit/s, a flow of 120 kbit/s loses a quarter for good.

**Cause.** Padding and beats may come to 43 kB/s while a loss is in doubt, whatever the line carries. The loss that they cause keeps it in doubt.

**Tried, and failed.** Hurrying the tests for only 10 s in each 30 on a lossy link with data. Nothing was lost in the pauses, but the link was not cleared in them, and each new spell lost half.
Also letting the data count as evidence in the pauses mended one of three runs of the tester's case. Neither was kept. The tests' rate probably has to fall whenever the loss rises with it.

**Test.** `the_tests_of_a_spell_of_loss_do_not_keep_a_narrow_line_overloaded` is expected to fail.
