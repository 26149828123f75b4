# Bug 263: a restart that changed `table` let an exit's client leak

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 28.

**How it showed.** Up to 22 datagrams for the Internet left by the client's own uplink in six changes.

**Cause.** The rules for table 6328 went before the new table had routes. The other way round, the old table's routes went before those rules came.

**Fix.** That of [bug 262](bug-262-restart-strips-rules.md).

**Test.** `a_change_of_table_makes_the_new_way_to_the_exit_before_it_breaks_the_old`, which failed before. The tester's script passes, with a LAN and without.

**Cost.** None.
