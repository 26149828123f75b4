# Bug 250: a lasting trouble whose entry was lost got an all-clear

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 236.

**How it showed.** A tunnel lost 10% throughout. A late mount hid its entry, and 80 s later the history found no trouble and no gap.

**Cause.** A count of lost entries was a gap for 70 s. That suits entries that came too fast, which are made again, but not those that the disk lost.

**Fix.** Those are a gap for the rest of the run. Where old entries have rolled out of the files, a loss or queue shows in the next entry's starting value or in the tunnel's present one, and is a gap too. A rolled-out entry for a slow host or a drain is not found so, as those have no starting value; `a_slow_host_whose_entry_has_rolled_out_is_a_gap` is expected to fail.

**Tests.** Two cases of `a_time_that_the_entries_cannot_vouch_for_is_a_gap`, and `a_trouble_whose_entry_has_rolled_out_is_a_gap_for_as_long_as_it_lasted`.

**Cost.** After a late mount, a node gives no all-clear until its daemon restarts. Noting all lasting troubles again would end that sooner, but the writer's thread, which sees the loss, does not know them.

**Later.** [Readings](../history-readings.md) closed the rest, and replaced these gaps.
