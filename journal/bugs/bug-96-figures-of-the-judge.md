# The judge could count more slow flows than it had judged

**Found by** reading the project's own reports and journal at 0d14617.

**How it showed.** A verdict read "7216 of 4426 flows". `scripts/bench-fleet` gave a recovery of 0 s against a yardstick that was itself a spike.

**Cause.** A flow is slow after 70 s on the clock, but counted as judged only once its samples added up to 70 s. The script's yardstick was the worst of 20 seconds, however bad. The report with those figures was not at hand, so the first cause comes from reading the code.

**Fix.** A flow that is found slow counts as judged. No verdict changes. The script gives no figure if the worst second before the fault was over twice the median.

**Test.** `a_flow_that_is_found_slow_counts_among_those_that_were_judged`. The script's filter was tried on made-up series only.

**Cost.** None.

**Starved daemons.** The lab called a run valid however long its daemons waited for a core. It is now invalid if the mean one waited over half of the time (`a_run_whose_daemons_mostly_waited_for_a_core_is_invalid`). The promises hold for starved daemons too, so the report keeps its verdicts, and the limit is high: runs that waited 2 to 11% stay valid, and one of 900 daemons that waited 80% does not. One starved daemon among many spoils no run, as that is a fault which the others must bear.
