# Bug 1143: a drain stayed while the other exit refused a third of the traffic

**Found by** the tester of the fix of [bug 1019](bug-1019-earlier-refusals-undo-a-drain.md), a Claude model that had not written the code, on real daemons. That fix had caused it.

**How it showed.** The other exit took some light destinations for a third node's. The drain exited with 0, and 539 of 1,737 packets were lost 20 s later.

**Cause.** A sample of the heaviest addresses passed for proof that the former exit would have refused the same, so no refusal was counted.

**Fix.** Only an answer about all addresses excuses the refusals after a first drain.

**Test.** `a_drain_is_undone_for_refusals_that_its_sample_has_missed`, which failed before. The tester's script passes.

**Cost.** With more addresses than a sample holds, refusals that both gateways would make undo a drain if they begin with it. A repeated drain still goes by the sample.
