# Bug 204: a short spell of loss bars a sound tunnel for a minute (open)

**Found** by a tester of this round's fixes, a Claude model that had not written them, on real daemons. The fix of bug 75 causes it.

**How it shows.** A busy tunnel loses 30% for 1.3 s, and then nothing. It stays lossy for over 60 s, while its flow loses 45% on a narrow standby. After a spell of 5 s the flow is back in 8 s.

The same tester saw a policer that drops 43% set off this bar for 11 of 48 senders, with no lucky timing. Why it passed for a failure was not traced.

**Cause.** A loss that ends just as the traffic leaves is taken for that traffic's doing, and padding is then not believed for a minute.

**Why the fix stays.** From the sender, such a spell looks like a policer with a deep bucket, which swung a flow 462 times in 300 s. Bounded flapping ranks above room and Locality, and the design lets no flow return within a minute to a path that it left for loss.

**Next to try.** Offer the barred tunnel the overflow alone, while the other way loses more than it did. Or suspect the load only at the second failure, which costs one swing. Neither was tried.

**Test.** `a_short_spell_of_loss_costs_no_more_than_a_long_one`, which is expected to fail.
