# Bug 1023: marked traffic starves a line that has shrunk (open)

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it shows.** With `copy_dscp`, a line that honours EF shrinks under the EF rate. Unmarked traffic loses 9 to 32% of a minute, and the tunnel fails.

**Cause.** The allowance for marks goes by the highest capacity, and the hellos starve before any report can lower it.

**Tried.** The fix of bug 1017 lowers the pace on loss, but the script still fails. Marking some hellos would let the reports through, and was not built.

**Test.** `a_line_that_honours_marks_and_shrinks_under_their_rate_starves_nothing` is expected to fail. Its line is crude: it starves the rest for as long as any mark shows.
