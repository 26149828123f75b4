# Bug 122: a line of under 1 Mbit/s was never paced or left (also bug 125)

**Found** by this round's tester of recorded traffic, a Claude model.

**How it showed.** After a failover onto 0.8 Mbit/s, all 5.8 Mbit/s were sent into it. It passed for lossy, and a game lost over 90%. With 1.3 Mbit/s it lost 40% without end, beside an idle path.

**Cause.** Samples gave no sign of congestion unless 100 packets a second arrived.

**Fix.** Behind a standing queue the packets that were sent count. And a link that is offered more than its limit gives signs at any rate, so that the limit lasts.

**Test.** `an_overloaded_slow_line_is_paced_and_not_lossy` in `sim/tests/capacity/narrow.rs`.

**Cost.** It is only partly fixed. At 0.3 Mbit/s a trial has too few packets, and in 3 of 6 simulated runs took the line for a shared one, which then lost 36%. The test beside that one is expected to fail. Calling every such line our own was set aside, as it would pace a thin share of other people's jam down to nothing.
