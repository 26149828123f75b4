# Bug 1702: a range widened the exceptions of the seal

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** Beside a route of the host's inside a range, a bound socket leaked, and so did a plain one during a flush of routes.

**Cause.** A route inside any sealed prefix counted as a way to all that it covers, including other nodes' longer prefixes. Nested announcements had the same fault without any range.

**Fix.** A route in the main table is a way only to the addresses for which it is the longest match.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`.

**Cost.** The seal's sets have more members beside such a route.
