# Bug 846: a trunk stayed overloaded beside idle ones

**Found by** a model's run of `world-5000` on the untuned seed 71. The independent check `trunk`, by a model that had not written the code, traced it and showed it on 98 real daemons. [The first search](../a-trunk-that-is-not-relieved.md) had only found that the senders offered nothing.

**How it showed.** 36% was lost for good among 98 daemons, and 2.6% of all traffic among 5,000 simulated nodes.

**Cause.** Every route's polls, receipts and traces follow the vector, and so share the trunk's control stream. They waited in one queue with the map's messages, and only the map gave way when that was long. So leaves' lists never left, and without a list no ingress finds a detour.

**Fix.** Each kind of message has a lane, and while the stream is full the lanes take turns to lead a segment (`routes/lanes.rs`). A poll or trace is dropped where its lane, or that of its answer, is crowded. Answers are never dropped, so nothing that the stream carries is wasted. Checks leave a part of the window and the budget unused.
The same mistake stood in three more places: probes could starve a first table, polls could starve the census, and reports of failures waited behind thousands of surveys. The lanes end all three. Repairs and requests still go before everything. Their number is bounded by the table.

Relief was then still slow, so two rules of the rounds changed. The figures are seconds until the loss ends, in the simulator, with equal routes that offer a trunk four times its rate.

| | 3,528 routes, 38 ms | 10,082 routes, 140 ms |
|---|---|---|
| 0.4.0 | never | 34, and then it collapses |
| lanes alone | 15 | over 48 |
| and a released sender is not asked again for 2.5 s | 11 | 29 |
| and more are asked as more leave, with up to 160 unanswered | 11 | 22 |
| **up to 256** | 12 | 19 |
| up to 400 | 15 | 20 |
| a window that grows to 1,000 and shrinks by late answers | 19 | 31 |

A look-alike of `world-2500` took 24 s with lanes alone, and 7 s with all. `world-5000` on seed 71 lost 19.7% in its first second, 5% in the fifth and 0.5% in the sixteenth.

**What failed.**
- We guessed that asking more senders would always help. A negotiation costs some 400 bytes each way, so a stream moves 150 to 250 routes a second. Beyond that claims time out, and fewer move. **The aim of 5 s is missed** wherever over a thousand routes must move. That would need one negotiation for many routes.
- Holding back solicits while the owner's own lane is crowded changed no figure, and was left out.
- With traces and the census under one threshold, a flood of census answers delayed `neap why` by 270 ms. An older test caught that.

**Cost.** A stream that is crowded drops polls, so dark paths are found later there. Before, the polls came seconds late instead.

**Test.** `the_polls_of_other_routes_do_not_keep_back_the_list_that_a_detour_needs`, in `crates/sim/tests/sim/full_streams.rs`. It lost 30% to the end before the fix.

**Checks.** Among the 98 real daemons the loss ended after 3, 3 and 6 s. On seeds 12100000 to 12120000 of the search, 0.4.0 and f69c4cda had 5 and 5 failures of Repair, 74 and 72 of flapping, 112 and 111 of Locality, and 457 and 467 with stuck flows. That build has the fixes of 848 to 853 too.

The first 45 s of `world-5000` at 98adb19f, once each. Seeds 171 and 172 had never been run. What was left on seed 71 is [bug 1003](bug-1003-overflows-in-a-row.md).

| seed | seconds until under 0.1% is lost | lost from 30 s on, % | stuck flows | severely |
|---|---|---|---|---|
| 71 | 39; 0.13% after 16 | 0.16 | 528 | 133 |
| 171 | 6 | 0.008 | 0 | 0 |
| 172 | 5 | 0.006 | 0 | 0 |
