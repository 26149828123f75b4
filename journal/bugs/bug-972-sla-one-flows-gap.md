# One flow's outage was no gap beside another of its class

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** 15 packets in a row were lost, and the gap was a few milliseconds.

**Cause.** Both ends kept ticks by class.

**Fix.** They also keep them for 256 lanes of flows, and a lossy block's report names the longest holes. A lane's outage counts only if other flows arrived in its midst, so a cut is no longer than before. Blocks for each flow would multiply the reports. Histograms of each flow's spacing would miss an outage that never ends.

Flows that shared a lane still hid each other. The report now has each lane's count too. If a lane has lost far more than its share, that count bounds the outage of any of its flows, and the gap is a range. Giving that range for every loss would make nearly every gap of a large class unknown.

A report that 0.4.0 writes or relays has no lanes. Any flow may then have had all the losses that the class's own outages do not explain, so the gap is a range. `one_flows_outage_is_not_hidden_by_a_report_of_the_last_release` failed before.

**Left.** An outage that is no larger than its lane's share of other losses is not told. Its report is one that random loss makes too, and only a report on each flow could tell them apart. `nor_by_a_thousand_others_that_lose_as_much` is expected to fail.

**Tests.** `one_flows_outage_is_a_gap_beside_another_flow_of_its_class`, `each_flow_of_a_class_has_its_own_gaps_…` and `one_flows_outage_is_not_hidden_by_a_thousand_others_of_its_class`, which failed before.

**Cost.** 34 to 361 bytes in a lossy block's report, and 34 in memory for each lane of a block.
