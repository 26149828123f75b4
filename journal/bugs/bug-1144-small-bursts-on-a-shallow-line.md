# Bug 1144: small bursts stay on a line with a very short queue

**Found** on real daemons by a tester of the fix of [bug 1111](bug-1111-bursts-bar-a-shortcut.md), a Claude model. **Open.** 0.4.0 has it too.

**How it showed.** Key frames of 24 kB lost 10% for good on a line of 4 Mbit/s with 30 ms of queue, beside an idle way of 200 ms. Larger ones lost 27% at a policer with as small a bucket.

**Cause,** from reading the code. A loss is put down to a flow's bursts only if they would not fit 50 ms of queue at the line's capacity. The policer's capacity stays unknown.

**No fix was tried,** for lack of time. Blaming the bursts for any loss would move flows off lines that lose for other reasons.

**Test.** `small_bursts_leave_a_line_with_a_still_smaller_queue` is expected to fail. The policer has none.
