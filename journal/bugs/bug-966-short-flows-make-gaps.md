# Bug 966: flows of one packet made a gap of seconds

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** With 5% of queries lost at random, the gap was given as 2 to 3 s, for 30 ms. This was never released.

**Cause.** The unrelated flows of a lane were taken for one sparse flow.

**Fix.** The ingress follows each flow by itself. A long outage counts only for a flow that has sent steadily, or lost three packets in a row, since two queries may use one port. A first fix only left out each flow's first packet, so flows of two packets still made a gap of 2.5 s.

**Test.** `short_flows_that_lose_packets_at_random_make_no_long_gap`, which failed before.

**Cost.** 36 bytes for each flow of a block, for at most 2,048.
