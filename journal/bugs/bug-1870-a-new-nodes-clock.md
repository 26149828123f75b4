# Bug 1870: a new node whose clock was ahead passed for one that had lost records

**Found by** a Claude model's check of the fix for [bug 1751](bug-1751-a-reinstalled-node-hides-its-loss.md), which caused it.

**How it showed.** A node's clock was 6 s ahead at its first start. `neap sla --fleet` exited with 3 for every span that had those seconds.

**Cause.** The neighbour dated the node's arrival by its own clock, and the node its first record by its own.

**Fix.** The ledger has the neighbour's clock reading at the time when they met, and the share has those of the node's earliest records. They give the clocks' difference then. If the records began just before the meeting by one clock, the node was new. A first record whose clock was set back is dated by how long it watched.

That holds only if both times lie in the span. The first version of the fix lacked this, and brought bug 1754 back for a new node, as its script showed.

Excusing any short gap would have been simpler, but would hide a real loss of that length.

**Test.** `nor_does_one_whose_clock_is_ahead_of_its_neighbours_as_it_first_starts`.

**Cost.** About ten bytes for each new neighbour, for a minute.

**Left.** A clock that is over 35 minutes ahead at the first start, and stays so, still makes its node unheard.
