# Bug 1836: a member's packets were counted twice after a power cut

**Found by** a Claude model's check of 0.5.0 with power cuts.

**How it showed.** A member had sent 1,978 packets, and `neap sla --fleet` counted 3,945.

**Cause.** Records and their copies are matched by a mark. Its file had no sync and no checksum, and a new mark made the gateway's copy pass for another member's.

**Fix.** Every record carries the mark, under the frame's checksum. The file counts only if no record has one.

**Test.** `records_keep_their_mark_whatever_becomes_of_its_file`.

**Cost.** Up to 11 bytes a minute.
