# 177. Catching up after a slow restart moved another node's flows to a slow path

Fixed. A regression from the fixes of bugs 50 and 59. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** A node was down for 2 s. Its stream then overflowed a tunnel that was 70% full, and seven flows of another node spilled to a path four times as slow, for the minute of their hold.

**Cause.** A line was meant to catch up in 5 s, but the wait was counted as part of that time. So after 2 s it ran at 1.67 times its pace, and after 4 s at 5 times.

**A first fix** took the whole 5 s, which made that 1.4 and 1.8 times. The tester's case still failed in seven runs of eight. The first run passed, and was wrongly taken for a fix.

**Fix** (`node/catching_up.rs`). Every line starts 5% faster than it came. One that still lags after 1.5 s has its paths traced, as `neap why` does, and multiplies its pace by 88% over the fullest tunnel's share. That is repeated, and can slow it again.
A share is safe where a rate would not be, as all the traffic on a tunnel may be catching up at once. A line that gets no answer does not speed up.

Real daemons on tunnels of 10 Mbit/s, one run each, with a script rebuilt from this page:

| the tunnel, and the time down | before | after |
|---|---|---|
| a relay's, 70% full, 2 s | 6 of 7 other flows moved | none moved; the lag was gone in 12 s, where it took 5 |
| the same, 80% full | all 7 moved | none moved; it lagged by 0.7 s after 23 s |
| its own, 90% full, 1 s | 1,190 packets lost | none lost; gone in 22 s |

**Wrong guess.** The first version traced after 0.7 s. A tunnel's load is a mean over half a second, so it still read low, and the line filled the tunnel.

**Set aside.** Sparing such a spill its hold: every node hears of every restart, and bounded flapping ranks above Locality.

**Cost.** On a path that is over about 80% full the delay fades over twenty times the wait, even for a thin flow. For that long each source is read by one thread at a time.

**Tests.** `a_line_speeds_up_only_as_far_as_its_tunnel_has_room`, `a_line_that_hears_nothing_of_its_path_does_not_speed_up`, and that of [bug 50](bug-50-restart-burst.md) which was expected to fail. `what_has_waited_long_for_a_restart_catches_up_where_there_is_room` shows on real daemons that the traces arrive.
