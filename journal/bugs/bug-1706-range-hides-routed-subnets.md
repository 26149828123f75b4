# Bug 1706: in a table of the operator's, a range hid the site's subnets

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** With `table = 78`, the range's guard came before the main table's routes, for the gateway and for all who sent through it.

**Cause.** That of bug 1705. Besides, a longer route of the host's wins by itself only in the same table.

**Fix.** In another table a range is routed in pieces around the host's routes inside it.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else`.

**Cost.** A host with its own table follows its main table's routes inside the ranges, and has more routes in its own.
