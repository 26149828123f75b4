# Bug 1089: a verdict on one silent flow wiped the evidence against its stream

**Found by** the whole-node tests on other seeds, which a developer of other parts, a Claude model, ran.

**How it showed.** `a_flow_that_is_mostly_lost_takes_a_last_resort_beside_one_that_is_silent` failed on seeds 6 and 16 of 18. The silent flow left, and the one that lost 80% stayed.

**Cause,** by reading. If a poll comes just after the fault begins, it shows the silence, but its interval has too little loss to count against the stream. The flow's verdict is then ready one poll before the stream's, and its escape starts all accounts of the path again.

**Fix.** A dark flow shows that the fault has lasted. A stream that surely loses over half, on a path without strain, now goes with it. Before, only one that lost everything did.

**Cost.** Such a stream may be found dark after 1.4 s of suspicion, and not 2.2. The test is unchanged.
