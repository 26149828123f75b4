# Bug 1875: with `ranges = []`, a member that has left in order stays unheard

**Found by** a Claude model's check of the fixes to `neap sla` after 0.5.0.

**How it showed.** `neap sla --fleet` exited with 3, and called the former member unreachable. 0.5.0 has it too.

**Cause,** from reading. Outside a range the member stays among the known nodes for its guard, and `known_ids` does not leave vacant ids out.

**Not fixed, and not tried.** It has no test yet.
