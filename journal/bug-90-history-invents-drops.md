# Bug 90: the history said that 78% was dropped when nothing was

Found by the check of answers and input at 0d14617, by a model that had not written the code. A `bandwidth` hint was taken for a measured capacity.
That cause is fixed and tested with [bug 86](bug-86-measure-repeats-a-belief.md). The history still works out its share of drops from the load and a measured capacity, and does not count them.
