# Bug 1124: `neap sla` proves no loss for the minute of an upgrade

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 gives that figure too. It is open, and no fix was built.

**How it shows.** The far end was cut off for the last second before the sender was upgraded. The minute is lacking as `restart`, but its loss reads as 0 for a true 2.8%.

**Cause.** 0.4.0 marks such a minute without counting the packets that had no report. This release counts them, and so trusts the count.

**Why it stays.** Those packets are in no record, so the answer could only be made vaguer. Taking each such minute for uncounted would turn the stored loss of any month with a few restarts into no figure at all.

**Test.** `a_minute_in_which_the_last_release_restarted_proves_no_loss`, expected to fail.
