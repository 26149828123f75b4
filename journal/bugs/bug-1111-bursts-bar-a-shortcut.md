# Bug 1111: a video flow stays on a far path beside an idle short one

**Found** on real daemons by a tester of routing, a Claude model. It came with the fix of [bug 1054](bug-1054-bursts-overflow-a-shortcut.md).

**How it showed.** A flow of 0.45 Mbit/s sends a key frame of 36 kB every 2 s. It stayed at 200 ms for all of 140 s, beside an idle line of 4 ms and 4 Mbit/s. 0.4.0 moves it there and loses nothing, and its slowest packet takes 82 ms.

**Cause.** A flow could enter a line only if that had room for its peak, whatever it would gain. Nothing told the ingress whether a burst over the line's rate is lost or only waits.

**Fix.** The meter also keeps the rate that a line with a queue of 200 ms would need. A flow that gains over 50 ms claims only that, and gets a detour. A relay's next hop still needs room for the whole peak.
The receipts then judge the line. If the flow's stream loses packets in both halves of its last 6 to 12 readings, every line that its bursts fill costs it more than it gained, for as long as it lives. If not, such lines cost it nothing. The same verdict replaces the fixed price of leaving, which moved flows that lost nothing.

**What failed.**

- The peak says little of the queue that is needed, so a price on the peak alone would have let the flows of bug 1054 back in.
- Routine polls wait for hellos at each relay, and hundreds of packets pass them. That hid real losses and made up others. A route with a bursty flow now sends its polls at once.
- A price that fell with the loss was gone as soon as the flow had left.
- A trial that a repair ended left no verdict, and was repeated every few seconds. It now counts as failed until it has passed.
- Bursts that are too long for any queue were taken to be lost unseen. But a line's reported capacity can fall tenfold for seconds after a burst. They now need one reading with a loss.
- A protected flow tried the line that its copies already took, and lost 27% for a minute. A tester of this fix, a Claude model, showed that on real daemons. Protected flows now try nothing (`a_protected_flow_tries_no_such_path`).
- A longer time constant alone would only have moved the threshold.

**Cost.** If the queue is too short, the flow loses part of each burst for a hold, and up to about 90 s. Before, it was never moved there. Each entry of the flow table has 16 more bytes.

**What is left.** The loss of a stream is not told apart by flow. So a line that loses over 0.2% by chance fails every trial, and bursts that lose under 0.2% of their stream pass. A flow that came to the line without a trial prices the loss by its share of the whole stream, and may stay. A restart of the ingress forgets the verdicts, so a failed trial is repeated, as that tester also showed (`a_restart_repeats_no_trial`, expected to fail).

**Tests.** `a_flow_takes_a_far_shorter_path_on_which_its_bursts_only_queue` and `a_flow_stays_on_a_far_shorter_path_on_which_its_bursts_only_queue` were expected to fail, and pass. They now try more cases, and allow for [bug 1135](bug-1135-burst-passes-for-overload.md), and their strict form is `so_it_always_ends_on_the_short_way`, which is expected to fail for it. `a_flow_gives_up_a_far_shorter_path_for_good_if_that_loses_its_bursts` and the tests beside it guard against lasting loss. The last four in `paused_flows.rs` show the cost and what is left, and are expected to fail.
