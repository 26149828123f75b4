# Bug 929: a low `bandwidth` refused a drain, and spoiled measurements

Found by the tester of the operator's tools, a Claude model, on real daemons.

**How it showed.** With `bandwidth = "5 Mbit/s"` on a line of 50, a drain of 8.7 was refused, even after `neap measure` had found 50.7. A second measurement gave "over 6.3".

**Cause.** A measurement left the hint in force, and the census caps what it shows at the hint. It also started a slow ramp against the hint, and no train leaves during a ramp.

**Fix.** A measurement that asks for more than a hint drops it first, if it is [hearsay](bug-927-stored-capacity-keeps-a-line-idle.md). A limit that traffic has met is kept, as before.

**Cost.** A `bandwidth` that describes a policer no longer refuses a drain by itself. `--check` and the watch after the drain find the policer, as they do without the hint.

**Tests.** `a_low_bandwidth_refuses_no_drain_that_fits` and `every_measurement_looks_past_a_low_bandwidth` failed before.
