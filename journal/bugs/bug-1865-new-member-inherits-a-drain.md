# Bug 1865: a new member inherited the drain of a leave

**Found by** a Claude model that tested the first fixes of pools, before any release.

**How it showed.** The daemon was killed during `neap leave`, and the next member on that disk was drained.

**Cause.** The note of the leave was stored at once, and the end of its drain seconds later.

**Fix.** That is saved right after the note.

**Test.** The script that showed it. The project has no test of its own for this.

**Cost.** A crash between the two writes still leaves the drain.
