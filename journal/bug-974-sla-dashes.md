# One restart or dead gateway left only dashes

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** A month's gap was unknown after one restart, and a site's loss while one gateway was dead.

**Cause.** A figure was exact or nothing.

**Fix.** The table gives a range, or the figure of what was counted. A dead gateway whose networks in use have a stand-in refuses nothing.

A seeded test of random faults then failed in 32 of 480 runs, mostly with a range that ended too low beside a refusal. A silence around a refusal now counts as a possible outage, and the egress's own silence bounds it.

**Left.** After faults in a row, a bound can be out by about a sparse flow's interval. It was so in 8 of 1,440 runs before the last two changes. With that much slack for such runs, 1 of 1,920 still fails (`NEAP_SEED=27`).

**Test.** `sla/seeded.rs`, whose second test is expected to fail, and `a_dead_gateway_whose_network_another_serves_…`, which failed before.

**Cost.** `neap_sla_lost_destinations` no longer counts such a gateway.
