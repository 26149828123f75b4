# One flow's outage was no gap beside another of its class

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** 15 packets in a row were lost, and the gap was a few milliseconds.

**Cause.** Both ends kept ticks by class.

**Fix.** They also keep them for 256 lanes of flows, and a lossy block's report names the longest holes. A lane's outage counts only if other flows arrived in its midst, so a cut is no longer than before. Blocks for each flow would multiply the reports. Histograms of each flow's spacing would miss an outage that never ends.

**Left.** Flows that share a lane still hide each other.

**Test.** `one_flows_outage_is_a_gap_beside_another_flow_of_its_class` and `each_flow_of_a_class_has_its_own_gaps_…`, which failed before.

**Cost.** 33 to 105 bytes in a lossy block's report, and 33 in memory for each lane of a block.
