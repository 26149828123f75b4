# Bug 1705: a gateway's derived range locked it out of its own site

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** A gateway announced a summary, was on one LAN of it, and reached the rest by its default gateway. Logins from there died at `neap apply`.

**Cause.** Only the parts of an announced network that had a route were kept clear of a range.

**Fix.** A range that no other node's prefix backs leaves out each announced network that the host has never had one route to. [The design](../ranges-only-add.md) has more.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`.

**Cost.** The gateway's own traffic for such a network may take its default route, as it does without ranges.
