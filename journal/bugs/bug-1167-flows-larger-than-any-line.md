# Flows that were larger than any line all stayed on one

**Found by** a tester, a Claude model. Six flows of 5 Mbit/s got 4.4 Mbit/s in all, beside two idle lines of 5.

**Cause.** A move needed room for the whole flow.

**Fix.** A flow in an overflow that fits nowhere may take a tunnel that is idle, if it gets a quarter more there than now. It claims its whole rate and
accepts a part, which claims have always allowed. The grant takes all the room, so no second flow follows. Real daemons now deliver 13.5 Mbit/s (one run).

**What failed.** At first that was the only condition. After a short spell of loss a tunnel's capacity can be underrated for a moment, and a lone flow then
moved to a narrow standby and lost 43% for its hold (`a_short_spell_of_loss_costs_no_more_than_a_long_one`). Now the tunnel that it leaves must stay full without it.
So a lone flow that is too large for its line still stays there, even beside a larger line that is too small as well.

Claiming only the share that the flow would get was rejected on paper: several flows would fit by that measure, and all take the same line.

**Test.** `flows_that_are_larger_than_any_line_spread_over_the_idle_ones_and_stay_there`.
