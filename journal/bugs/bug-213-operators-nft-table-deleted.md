# Bug 213: the daemon deleted an operator's nftables table `inet neap`

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 35 caused it.

**How it showed.** A port that the operator had closed to the overlay was open once an exit was accepted.

**Cause.** The daemon replaces its table whole, and had taken the obvious name.

**Fix.** Its table is `inet neap_daemon`, and the changelog lists that among the names that it takes.

**Test.** `a_published_port_answers_by_the_exit_a_caller_that_came_by_it_and_the_operators_table_stays`, which failed before.

**Cost.** None.
