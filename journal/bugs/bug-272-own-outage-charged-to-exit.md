# Bug 272: a relay's restart was charged to the exit

**Found** by the tester of the record against the promises, a Claude model that had not written the code, on real daemons. It is the rest of bug 219.

**How it showed.** A client's only relay was down for 2.8 s. Three seconds later its exit crashed for as long, and the client left it after 1.8 s.

**Cause.** An exit's absences add up, and that included the time in which no exit had a route.

**Fix** (`directory/entry.rs`). An absence in which no other exit had a route either is forgotten when it ends.

**Test.** `an_exit_is_not_charged_with_an_outage_that_took_all_exits`, which failed before. The tester's script passed twice.

**Cost.** An exit that keeps failing gets a clean record from each such outage.
