# Bug 83: Neap drops traffic that fits

**Found** by the work on [small ports](../small-ports.md) and [the independent check](../independent-check.md), by Claude models. One cause is fixed, which the work on [bug 75](bug-75-flaps-and-swings.md) came upon.

**How it showed.** A line of 100 Mbit/s that lost 5% in bursts, and carried 5 Mbit/s, was paced for 791 s of 2,400.

**Cause.** Two or three bursts in a row called for a trial. They ended during it, as a policer's loss would have.

**Fix.** On a link that has had bursts in the last minute, loss without a queue must last a second. The same line is then paced for about 15 s.

**Test.** `loss_in_bursts_seldom_sets_a_limit` in `sim/tests/sim/false_failures.rs`. The one beside it asks for no limit at all, and is expected to fail.

**Cost.** A real policer on such a link is found 0.7 s later, and may pass for loss meanwhile.

**Not reached.** Drops beside TCP on a busy host and at `herd-small`'s gateway, and TCP's share of a varying line. One run of that gave 9.9 Mbit/s against the bare line's 13.1, which only just meets the 75% that is asked.

## A varying line, in the simulator

A Claude model found a small case. A line is drawn between 5 and 10 Mbit/s every 0.2 s, and carries a steady 6 without loss. Through Neap, four draws lost 0.3 to 3.0%.
A low spell makes the queue grow, which sets a limit, and the pace then drops what the line's buffer would have held. The simulator's pace absorbs no bursts, where the daemon's absorbs 100 ms, so real daemons should lose less.

**Tried and dropped.** Letting firm load of up to a quarter over the limit pass while the tunnel has no queue. The draws lost 0.3 to 0.9%, but two of them more than before, and two tests of capacity failed.

**Test.** `a_load_that_a_varying_line_carries_is_not_dropped` in `sim/tests/sim/false_failures.rs` is expected to fail.
