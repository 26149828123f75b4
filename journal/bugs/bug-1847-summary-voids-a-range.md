# Bug 1847: a gateway's summary voided the ranges inside it

**Found by** a Claude model's check of the fixes after 0.5.0.

**How it showed.** A hub that announced 10.0.0.0/8 sent a declared /16 by its default route.

**Cause.** The fix of bug 1705 left the host any announced network, however wide.

**Fix.** As a route does, an announced network wins only over a range that is no longer than it.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else` now draws such ranges.

**Cost.** None.
