# Bug 966: flows of one packet made a gap of seconds

**Found by** the tester of the fixes to `neap sla`, a Claude model that had not written them.

**How it showed.** With 5% of queries lost at random, the gap was given as 2 to 3 s, for 30 ms. This was never released.

**Cause.** The unrelated flows of a lane were taken for one sparse flow.

**Fix.** At the ingress a packet counts in its lane only if the lane's last was of the same flow.

**Test.** `flows_of_one_packet_that_are_lost_at_random_make_no_long_gap`, which failed before.

**Cost.** Short flows of several packets can still make too long a gap.
