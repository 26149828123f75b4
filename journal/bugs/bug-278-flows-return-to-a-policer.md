# Bug 278: flows return to a policer that drops most of them, and stay for their hold

Mended in [loss in bursts](../loss-in-bursts.md).

**Found** by the last tester of the fixes, a Claude model that had not written the code, on real daemons.

**How it shows.** A policer of 2 Mbit/s with a bucket of 0.2 s is offered 6.4. The tunnel is found lossy and barred for a minute, and the route then returns. Mostly it leaves again in 1.5 s.
In 7 of 64 runs, over four builds with our fixes, a trial found the limit first, and the flows lost 72% for the rest of their hold beside an idle path. None of 12 runs of 0d14617 did, but it swung in 6 of 6 where the line had a policer each way.

**Cause,** from reading only. A policer that is found after a failure under load opens no window. That keeps deep buckets from swinging flows, in [bug 75](bug-75-flaps-and-swings.md).

**No fix was built,** as it was found just before a release. The tester suggests keeping the rate that passed at the failure as the limit, so that only what fits returns.

**Test.** `no_flow_returns_to_a_policer_with_a_deep_bucket` is expected to fail, and shows the same wait. None shows it with so small a bucket.
