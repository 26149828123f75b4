# One restart or dead gateway left only dashes

**Found by** a model that listed what the journal and the manual of 0c5338a0 admit.

**How it showed.** A month's gap was unknown after one restart, and a site's loss while one gateway was dead.

**Cause.** A figure was exact or nothing.

**Fix.** The table gives a range, or the figure of what was counted. A dead gateway whose networks in use have a stand-in refuses nothing.

A seeded test of random faults then failed in 32 of 480 runs, mostly with a range that ended too low beside a refusal. A silence around a refusal now counts as a possible outage, and the egress's own silence bounds it.

That test then allowed several faults more slack than the manual's 30 ms. A Claude model that had not written it took the slack out, and added bounds on how vague an answer may be. It found five more faults:

- A refusal wiped out a flow's rhythm, so the next silence passed for a pause.
- So did a packet that was dated late, after waiting for a restart.
- A block that was given up at the sender's restart left out the refusal before it.
- An outage that had not ended was too long if the packet before it had been late.
- The egress forgot its last delivery during a long outage, and so could not measure that.

A tester, a Claude model, then found a least gap that was 4 s too long on real daemons. Packets that had waited at the ingress have other ticks at the egress, and passed for lost in a block that had lost any. Their fate now counts only towards the most gap.

**Tests.** `sla/seeded.rs`, and `a_dead_gateway_whose_network_another_serves_…`. Each failed before.

**Cost.** `neap_sla_lost_destinations` no longer counts such a gateway.
