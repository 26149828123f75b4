# Bug 1782: flows moved back into a shaper behind an uplink

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** As in [bug 1781](bug-1781-uplink-forgets-a-policer.md), but with a shaper at the far end of one tunnel. The flows lost 54%.

**Cause.** The same wipe of a link's limit. The queue parted the two links, and the next train joined them again.

**Fix.** That of bug 1781.

**Test.** `capacity::nested`, whose draws take turns with a policer and a shaper. The rig's shaper lay in front of the shared queue, where it delayed the other tunnel too, so the rig now also has one at the far end.

**Cost.** As for bug 1781.
