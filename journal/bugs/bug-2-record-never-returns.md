# After a partition of ten minutes, a route returned without its prefixes

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** A chain was cut for 622 s and mended. The far node got a route to the returning one, but never its record, so all its traffic there was lost for good.

**Cause.** A neighbour names a record's edition once in an epoch. A node that forgot a destination forgot those editions too, while its neighbour, whose timers had run later, had not.
The next update had no edition, and without one the record is never asked for.

**Fix.** The editions are kept for as long as the epoch, so the fix also works behind a neighbour of 0d14617. Subscriptions, requests and clashes were read for the same
mistake. They are sent again whenever a route returns, or on a timer.

A lead beside it proved true: a record that changed more often than once in a round trip was never accepted, because every answer was already out of date.
Such an answer is now used and passed on until the next one comes.

**Tests.** `a_record_returns_although_the_next_hop_never_forgot_it` and `a_record_that_never_stops_changing_still_spreads`. Both failed before.

**Cost.** A few bytes for each forgotten node and link, until the link's epoch ends.
