# Bug 1844: batches that were lost leave a false limit behind

Found by the differential test of the kernel's relay, which a Claude model wrote, on real daemons.

**How it showed.** A card lost every batch, and the sender found that within 3 s. Its pace then stayed at 23 Mbit/s on an unlimited line, and dropped up to a third of a steady flow. That showed in three plays of six, with the kernel's relay on or off.

**Cause.** The more a node sends, the more of it goes in batches. So the loss grew and shrank with the load, as a policer's does, and the limit outlived its cause.

**Fix.** When batches are found to be lost, the tunnel forgets what it has learned of its capacity, and goes back to its `bandwidth`. All of 36 plays then passed.

**Cost.** A true limit on such a tunnel must be found again.

**Test.** Seeds 8 and 15 of the differential test, which CI does not play. Without the fix they fail only in some runs.
