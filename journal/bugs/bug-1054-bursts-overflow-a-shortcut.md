# Bug 1054: a flow was moved onto a line that its bursts overflow

**Found** on real daemons by a tester of the fixes to routing, a Claude model. 0.4.0 has it too.

**How it showed.** A flow sends 120 kB at 5.8 Mbit/s every 5.3 s. It was moved to a shortcut of 2 Mbit/s, lost 44%, and stayed.

**Cause.** Room was claimed for the rate that the meter showed, which between bursts is little or none. A route with only such a flow passed for idle, and changed its next hop with no claim at all. No overflow lasted long enough for the owner to shed the flow.

**Fix.** The meter of each flow and sender keeps the peaks of a rate that is smoothed over 50 ms, for three periods of 10 s. Shortcuts and changes of the next hop claim the highest, at relays too. A flow whose peak is well over a tunnel's capacity in two of the periods leaves that tunnel by itself. That also covers one which began there.

**What failed.** Another tester, a Claude model, found two regressions on real daemons. The peaks of all flows were added up, so 12 of 14 video flows stayed on a slow path beside an empty line. They now share the room for one burst. And a line that bursts exceed counted as failed, so a flow that only queued there was moved to a tunnel that lost 20%. It then counted as 50 ms longer, which still moved a video flow that lost nothing from 1 ms to 45. Since the fix of [bug 1111](bug-1111-bursts-bar-a-shortcut.md), only a line that loses packets is left, at the price of that loss.
The meter also took eight packets off every burst, and so underrated a long one by a third. `nor_does_a_relay_move_it_there` failed for that on most seeds but its own. The peak is now at least the rate that a deep queue needs.

**Not chosen.** Using the peak as the flow's rate everywhere would make relief move far too little of a crowd of bursty flows.

**Cost.** Each entry of the flow table has 20 more bytes, which change at most every 8 ms. Traffic that has fallen still claims its old rate for up to 30 s. A route with a bursty flow probes its path every 6 s.

**What is left.** Relief from an overload still claims the mean rate, and a repair claims nothing. Either can put such a flow on a narrow line until its hold ends. Bursts of different flows that coincide can overflow a shortcut.

**Tests.** Those in `crates/node/tests/node/paused_flows.rs`. `no_flow_is_moved_onto_a_line_that_its_bursts_overflow` failed before. The tester's case lost nothing in three runs, nor did its control.
`so_it_does_if_its_bursts_are_rare` is expected to fail, and shows lasting loss.
