# Bug 1707: a gateway could not reach its own network from boot until its daemon ran

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** Logins from the site failed while only `neap guard` had run.

**Cause.** The state remembered the host's way only to networks strictly inside another prefix, and a derived range equals the network.

**Fix.** It remembers the way to any network in a range. A boot also expects the host's last routes inside the ranges.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`.

**Cost.** None.
