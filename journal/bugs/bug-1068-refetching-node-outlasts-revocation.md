# Bug 1068: a node of 0.4.0 that refused a revocation kept its tunnel for 23 s

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. It was left of bug 950.

**How it showed.** The stolen node reached the fleet through it for that long, where 10 s were promised.

**Cause.** Such a node fetches the policy again and again, and each request renewed its time.

**Fix.** Only a request that has got further than any before does.

**Test.** `a_node_that_only_repeats_its_requests_gains_no_time`, which failed before.

**Cost.** A large fetch that breaks off and begins again can lose its tunnel until it is whole.
