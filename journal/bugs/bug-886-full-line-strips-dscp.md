# Bug 886: a call lost its DSCP when others filled the line

**Found by** the independent check `reports` of 0c5338a0, made by a model that had not written the code.

**How it showed.** With `copy_dscp`, a call lost 2 to 11% on a line that honoured its mark.

**Cause.** The allowance for marks was half of the believed capacity, which other people's traffic drove to nothing. The pace fell with it.

**Fix.** The allowance goes by the highest capacity since the tunnel came up. The pace leaves marked datagrams the rate that they had before it fell, and no more.

**What failed.** With the allowance alone the marks stayed, but the pace dropped up to 1.6%, and the script failed two times of three.

**Tests.** `a_call_keeps_its_mark_while_others_fill_the_line_but_not_once_the_tunnel_has_failed`, which failed before, and `a_falling_pace_leaves_marked_datagrams_the_rate_that_they_had_and_no_more`.

**Cost.** If the line itself shrinks under the marked rate, marks can starve the hellos and fail the tunnel once. It then shows no mark for a minute, and starts anew. A call that begins when the pace is already low is still held to that.

**Beside unmarked traffic.** A tester of the fixes, a Claude model, found that the call still lost 3% beside 1 Mbit/s of unmarked UDP. The tunnel's queue assures high priority of only half its pace, so the least pace is now up to twice the marked rate, and never more than all firm traffic. `unmarked_traffic_takes_no_part_of_that_rate` also failed a first version, which made room only for light unmarked traffic. [Bug 1017](bug-1017-marked-bulk-defeats-pacing.md) has narrowed the fix.

That script with its unmarked flow then passed three runs of five, on crowded cores. Two that were read lost 0.5 and 0.7%, all to the pace as it fell. So the loss is smaller, and not gone.
The likely cause is that the unmarked flow's losses on the line halve the least pace, since the far end does not say which datagrams it missed. `nor_does_the_loss_of_a_tenth_of_that_traffic` is expected to fail.
