# 177. Catching up after a slow restart moved another node's flows to a slow path

Open, and made milder. A regression from the fixes of bugs 50 and 59. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** A node was down for 2 s. Its stream then overflowed a tunnel that was 70% full, and seven flows of another node spilled to a path four times as slow, for the minute of their hold.

**Cause.** A line was meant to catch up in 5 s, but the wait was counted as part of that time. So after 2 s it ran at 1.67 times its pace, and after 4 s at 5 times.

**Fix.** It takes the whole 5 s, which makes that 1.4 and 1.8 times. That is not enough for the tester's case, which still fails in seven runs of eight: three or four flows move, where all seven did. The first run passed, and was wrongly taken for a fix.

**What is left** is the rest of [bug 50](bug-50-restart-burst.md): a tunnel without that much room still overflows, and flows then leave it for a minute.
Sparing such a spill its hold was not built, as every node hears of every restart, and bounded flapping ranks above Locality. Nor were the fixes undone: before them the node lost its packets, and sent the rest in one burst.

**Cost.** After a long wait the extra delay fades over 5 s. It took 5 s less the wait.

**Tests.** `a_line_takes_all_the_time_that_it_has_to_catch_up`, and the one of bug 50 that is expected to fail.
