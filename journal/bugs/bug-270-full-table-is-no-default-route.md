# Bug 270: an exit that changes its default route for a full BGP table stays withdrawn

**Found** as an earlier lead, and shown on real daemons by the fixer, a Claude model. The fix of bug 31 caused it.

**How it shows.** An exit whose host has ever had a default route is withdrawn when that goes, whatever other routes it has. One that never had any is announced.

**Still open, and no fix was built.** A count of routes cannot tell a full table from an exchange point's, beside which a lost default route must withdraw the exit. Those routes are also not followed by notices, so an exit that lost both its default route and its table would stay announced until the next reading, which beside a million routes is minutes later. That is bug 31 again, and worse than this.

`announce_via_default` announces an exit whatever its routes, and the log and the manual now say so: `an_exit_in_announce_via_default_needs_no_default_route`. `an_exit_that_changes_its_default_route_for_a_full_table_is_announced` is expected to fail.

**Later.** [A guard goes only on its owner's word](../guards-owners-word.md) replaces this.
