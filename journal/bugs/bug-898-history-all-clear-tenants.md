# `neap history` gave the all-clear while tenants refused half the packets

**Found by** the independent check `operator` of 0c5338a0, by a model that had not written the code.

**How it showed.** A relay dropped 1,001 of 2,000 packets, and no host had recorded any trouble.

**Cause.** A host's reading summed a list of counters, which lacked three later ones.

**Fix.** `harmful_drops` names every counter, so a new one must be judged. And whatever the cause, the command gives no all-clear if `neap sla` has a loss of 0.1% in a whole minute of the time, or a refusal. An entry for each loss was weighed, but one lossy far end would use up the history's allowance.

**Test.** `packets_that_tenants_refuse_are_a_trouble_of_that_host` in `node/tests/node/sla/unseen.rs`, which failed before, and `sla/seeded.rs`.

**Cost.** Any tenant's forbidden packet is a trouble of that host.
