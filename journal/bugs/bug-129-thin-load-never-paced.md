# Bug 129: a slow line that is offered under 100 packets a second is never paced

**Found** by a tester of the fix for [bug 122](bug-122-slow-line-never-paced.md), a Claude model that had not written it. 0d14617 does it too.

**How it showed.** The only tunnel carried 0.5 Mbit/s, and was offered 80 large packets a second beside a game of 10. No capacity was learned, the tunnel was called lossy, and the game lost 30 to 68%.

**Cause.** Samples gave no sign of congestion unless 100 packets a second were sent.

**Fix.** Behind a standing queue, 400 kbit/s count too, in however few packets.

**Test.** `a_line_that_under_a_hundred_large_packets_a_second_overflow_is_paced` in `sim/tests/capacity/narrow.rs`.

**What is left.** A line that less than that overflows is still not paced, and its test is expected to fail. A lower bound would put games on trial in other people's jams.
One of four runs of 0.6 Mbit/s into 0.3 lost 14%, since the link was called lossy first and its padding filled the line.

**Tried and dropped.** A bound of 100 kbit/s for packets of over 700 bytes. In eight draws of 0.35 Mbit/s into 0.2 the mean loss fell from 45% to 15%, but five still ended with the link lossy or underused. Into 0.1 nothing changed.
That was too little for putting thin flows of large packets on trial in other people's jams.
