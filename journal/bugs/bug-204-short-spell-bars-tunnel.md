# Bug 204: a short spell of loss barred a sound tunnel for a minute (partly fixed)

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. The fix of bug 75 caused it.

**How it showed.** A busy tunnel lost 30% for 1.3 s, and then nothing. It stayed lossy for over 60 s, while its flow lost 45% on a narrow standby. After a spell of 5 s the flow was back in 8 s.
In the simulator, so did a spell of 0.4 or 0.6 s in which all data was lost.

**Cause.** A loss that ended just as the traffic left was taken for that traffic's doing, as with a policer that has a deep bucket. That was so even where the link had evidence against it.

**Fix.** The load is not suspected if a trial has sent less and the loss went on, or if no data at all got through. A policer does neither.
A barred link also earns its credit during the bar, so it is sound as soon as that ends.

**Tests.** `a_short_spell_of_loss_costs_no_more_than_a_long_one` in `sim/tests/sim/false_failures.rs` was expected to fail. The one after it has the spell without data. The fix was checked in the simulator only.

**Tried and undone: loss in both directions.** A policer on the way out does no harm to the way back, so a link that also lost on the way back was not barred. That mended seed 7700036, and about one in twenty of the seeds that left flows stuck.
But a line may have a policer each way. A tester of the fix, a Claude model, overloaded such a line on real daemons, and its flows swung back within 8 s in 11 runs of 12, against none of 12 before. Bounded flapping ranks higher, and `traffic_does_not_swing_back_to_a_line_with_a_policer_each_way` now guards that.
`a_short_spell_that_loses_over_half_both_ways_costs_no_more_than_a_long_one` is expected to fail. Acquitting the load only while the neighbour sends little was not tried.

**What is left.** A spell that loses over half, but not all, gets no trial, since it must be repaired at once. If it ends as the traffic leaves, it still bars the tunnel. Its test is expected to fail.
The same tester saw a policer that drops 43% set off the bar for 11 of 48 senders. That was not traced.

**Set aside on paper.** Suspecting the load only at the second failure costs a swing, which ranks higher. Offering the barred tunnel the overflow alone was not tried.

Offering it would be a return within the minute after an inferred failure, from a path that loses under half, and bounded flapping ranks higher. Only filler at the old load could tell such a spell from a deep bucket. That was not tried either.
