# Bug 122: a line of under 1 Mbit/s was never paced or left (also bug 125)

**Found** by a tester of recorded traffic, a Claude model.

**How it showed.** After a failover onto 0.8 Mbit/s, all 5.8 Mbit/s were sent into it. It passed for lossy, and a game lost over 90%. With 1.3 Mbit/s it lost 40% without end, beside an idle path.

**Cause.** Samples gave no sign of congestion unless 100 packets a second arrived.

**Fix.** Behind a standing queue the packets that were sent count. And a link that is offered more than its limit gives signs at any rate, so that the limit lasts.

**Test.** `an_overloaded_slow_line_is_paced_and_not_lossy` in `sim/tests/capacity/narrow.rs`.

**The slowest lines.** At 0.3 Mbit/s a trial still took the line for a shared one in most runs, and it then lost 35%. The first guess was that the trial had too few packets, but a longer one changed nothing.
The other people were ourselves: hurried hellos, the beats that measure loss and padding took up the quarter that the trial had given up. They now pause during a trial of under 800 kbit/s.
`a_flooded_line_of_thirty_packets_a_second_is_paced_to_its_rate` was expected to fail, and passes.

**Cost.** Such a trial has a sample only every 0.2 s. Pausing beats and padding in every trial made a test of uplinks a second too slow, so faster lines are left as they were.
