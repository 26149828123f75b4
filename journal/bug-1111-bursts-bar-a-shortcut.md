# Bug 1111: a video flow stays on a far path beside an idle short one

**Found** on real daemons by a tester of routing, a Claude model. **Open.** It came with the fix of [bug 1054](bug-1054-bursts-overflow-a-shortcut.md).

**How it showed.** A flow of 0.45 Mbit/s sends a key frame of 36 kB every 2 s. It stayed at 200 ms for all of 140 s, beside an idle line of 4 ms and 4 Mbit/s. 0.4.0 moves it there and loses nothing, and its slowest packet takes 82 ms.

**Cause,** from reading the code. A flow may enter a line only if that has room for its peak, whatever it would gain. `vector_rates`, `holds_bursts` and the rate in `Planner::shorten` each ask for that. Only for leaving a line are bursts a price of 50 ms.

**No fix was tried,** for lack of time. The same price for entering would let this flow move, but also one whose bursts would be lost there. The ingress cannot tell the two apart. Its receipts count each path's losses, and might. Bug 1054's fix stays, since lasting loss is worse than delay.

**Test.** `a_flow_takes_a_far_shorter_path_on_which_its_bursts_only_queue` is expected to fail.
