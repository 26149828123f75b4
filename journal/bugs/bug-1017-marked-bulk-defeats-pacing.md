# Bug 1017: a marked backup kept pacing off

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. The fix of bug 886 caused it.

**How it showed.** With `copy_dscp`, a line slowed under a CS1 backup, and a `high` flow waited 170 to 200 ms for good.

**Cause.** The pace never fell under the marked rate, whatever the mark, and whether or not the line honoured it.

**Fix.** That floor counts only steady traffic from CS3 up, rises only while the pace has room, and halves in each second in which the neighbour misses over 1% of the data.

**What failed.** While the floor could rise to any pace, a game beside an EF flood was late half of the time.

**Test.** `a_line_that_slows_under_marked_traffic_is_still_paced`, which failed before. The tester's script passed with TCP and with UDP, and so did that of bug 886.

**Cost.** On a line that loses data for other reasons, a call is held to the pace, as in 0.4.0.

**Open.** Beside a steady EF flood, the game is still often late on 9 of 24 seeds, and on 4 without `copy_dscp`. Keeping the floor down for a minute after an overload gave 8, and was dropped. `so_is_one_that_slows_under_urgent_marks` is expected to fail.
