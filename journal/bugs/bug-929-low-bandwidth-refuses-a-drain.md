# Bug 929: a low `bandwidth` refused a drain, and spoiled measurements

Found by the tester of the operator's tools, a Claude model, on real daemons.

**How it showed.** With `bandwidth = "5 Mbit/s"` on a line of 50, a drain of 8.7 was refused, even after `neap measure` had found 50.7. A second measurement gave "over 6.3".

**Cause.** A measurement left the hint in force, and the census caps what it shows at the hint. It also started a slow ramp against the hint, and no train leaves during a ramp.

**Fix, of the measurement only.** A measurement no longer starts that ramp. `every_measurement_looks_past_a_low_bandwidth` failed before.

**Tried and undone.** A measurement or lost traffic that asked for more dropped the hint. The drain then passed. But a new tester, a Claude model, gave a true `bandwidth` to a policer with a bucket of 3 MB. A drain that did not fit then exited with 0, and its flows lost half. That is worse than a needless refusal.
`a_bandwidth_that_describes_a_deep_bucket_refuses_a_drain_that_does_not_fit` guards against it. No test of a few seconds can tell the two cases apart.

**Still open.** `a_low_bandwidth_refuses_no_drain_that_fits` and `a_low_bandwidth_keeps_no_lost_traffic_off_a_wide_line` are expected to fail.
