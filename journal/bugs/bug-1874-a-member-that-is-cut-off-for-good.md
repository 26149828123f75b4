# Bug 1874: `neap sla --fleet` misses what a member sent after it was cut off for good

**Found by** a Claude model's check of the fixes to `neap sla` after 0.5.0.

**How it showed.** A member was cut off, sent for 30 s, and left. The next minute's figure for its site proved 0.000% for 49%. 0.5.0 has it too.

**Cause.** In [the ledger](../who-owes-records.md), a member owes records only while it has a tunnel. Its copy marks only its last minute as cut short.

**Not fixed, and not tried.** A member that was sending and never handed over could owe until its place is freed. Its gateway cannot tell it from one that was killed, so that would doubt `gone_after` for each of those too.

**Test.** `a_member_that_is_cut_off_and_goes_on_sending_is_missed_in_the_next_minute` is expected to fail.
