# Bug 90: the history said that 78% was dropped when nothing was

Found by the check of answers and input at 0d14617, by a model that had not written the code. A `bandwidth` hint was taken for a measured capacity.
That cause is fixed and tested with [bug 86](bug-86-measure-repeats-a-belief.md).

The history also worked out "so 56% is dropped" from the load and a measured capacity, which is wrong whenever that capacity is. An overload now gives only those two figures, and its end gives the packets that were counted as dropped. `neap peers` says that a share "does not fit". The tests of overloads in `operate/causes.rs` check that no share is told.
The map's `dropped` keeps its name and meaning, and the manual says that it is worked out.
