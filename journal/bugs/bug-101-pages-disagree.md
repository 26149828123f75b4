# The pages disagreed with each other

**Found by** the listing of the promises at 0d14617, by a model that had not written the code.

**How it showed.** Thirteen pairs of statements gave different figures or causes.

**Cause.** In each, one page had a short form of what another said in full, or one word stood for two things. A review of the code showed which was right.

**Fix.** The short forms now say the same as the full ones, or link to them: what lifts the hold, what a failed tunnel is, what a restarted node keeps and waits for, what a lying neighbour can do,
the size of a hole, `full` and `overloaded`, and the length of a name. Where the code fell short, that is a bug of its own, such as [the change log's full disk](bug-58-change-log-full-disk.md).

A later reading of all thirteen by another Claude model found only that one page gave a hole's size without saying of what. It now gives both figures.

**Test.** None: only pages changed.

**Left.** The judge allows 10 s and 5% of new load where the daemon keeps to 7.5 s and 6%. It sees changes from outside, and later.
