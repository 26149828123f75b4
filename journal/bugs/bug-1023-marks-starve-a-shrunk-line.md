# Bug 1023: marked traffic starves a line that has shrunk

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** With `copy_dscp`, a line that honours EF shrank under the EF rate. Unmarked traffic lost 9 to 32% of a minute, and the tunnel failed.

**Cause.** The allowance for marks goes by the highest capacity, and the hellos starved before any report could lower it.

**Tried.** The fix of bug 1017 lowers the pace on loss, but that too needs a report.

**Fix.** If the neighbour is heard but has echoed no hello for about a second, marks get only 256 kbit/s for a minute. The tester's script now loses about 1%.

**Test.** `a_line_that_honours_marks_and_shrinks_under_their_rate_starves_the_rest_for_under_two_seconds`.

**Cost.** Video also loses its marks for a minute if other people's flood keeps out every hello for a second.

**Left.** That first second. `a_line_that_honours_marks_and_shrinks_under_their_rate_starves_nothing` is still expected to fail.
