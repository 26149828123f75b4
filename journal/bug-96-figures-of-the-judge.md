# The judge could count more slow flows than it had judged

**Found by** reading the project's own reports and journal at 0d14617.

**How it showed.** A verdict read "7216 of 4426 flows". `scripts/bench-fleet` gave a recovery of 0 s against a yardstick that was itself a spike.

**Cause.** A flow is slow after 70 s on the clock, but counted as judged only once its samples added up to 70 s. The script's yardstick was the worst of 20 seconds, however bad. The report with those figures was not at hand, so the first cause comes from reading the code.

**Fix.** A flow that is found slow counts as judged. No verdict changes. The script gives no figure if the worst second before the fault was over twice the median.

**Test.** `a_flow_that_is_found_slow_counts_among_those_that_were_judged`. The script's filter was tried on made-up series only.

**Cost.** None.

**Left as it is.** The lab still calls a run valid however long its daemons waited for a core, and prints that wait. The promises hold for starved daemons too, so calling such a run invalid would excuse what it broke.
