# Bug 231: a drain's check dropped a capacity that traffic had just shown

**Found** by a tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** TCP had filled a shaper of 20 Mbit/s with a bucket of 5 kB. After `neap drain --check` the map said "over 30", and further checks said that 22.8 Mbit/s would fit. That was in one run of eight.

**Cause.** A train that is faster than a limit drops it, if an earlier train agreed with it. On a full link the shaper's bucket is empty, and trains agree. On an idle one the bucket passes a third of the train at once.

**Fix.** While an operator's measurement is under way, a faster train leaves such a limit alone, and the answer is `over` that limit, as the manual says.

**Test.** `a_survey_keeps_the_limit_that_traffic_has_met` in `sim/tests/capacity/belief.rs`. The model has no shaper with a bucket, so a faster line stands in for it.

**Cost.** A line that has really become faster is reported as `over` its old limit, until routing asks it for more or ten minutes have passed.

**What is left.** A train that a detour's claim asks for still drops the limit, until traffic meets it again. Leaving that to a ramp was set aside on paper: filler cannot outlast a bucket on an idle line of over some 10 Mbit/s, so a real gain would go unused for ten minutes.

`a_claim_keeps_the_limit_that_traffic_has_met_on_a_shaper` shows that with a real bucket in the model, and is expected to fail: 23 Mbit/s are offered on a shaper of 20.

**Tried and dropped.** Trains of 32 ms on an idle link that has a limit. That test then passed. But it cannot help on a link in use or with a larger bucket, and a game on such a link would wait behind each train.

**Tried later, and dropped.** A train that overrates a shaper also makes its owner release too little. With eight flows that began together on a line of 10 Mbit/s, which was taken for 15, the one move left an overflow in 3 of 151 draws. Counting only what got through during the first trial mended none of them, since the bucket inflates that figure too.
