# Bug 1839: after a member's power cut, its gateway never copied its next minute

**Found by** a Claude model's check of 0.5.0 with power cuts.

**How it showed.** The member lost a minute that its gateway had copied. After `neap leave`, the minute after that one was lacking.

**Cause.** A copy went on from its own length. The member's file had become shorter, so its next bytes were skipped.

**Fix.** The gateway names the checksum of its last frame, and the member sends what follows that frame. If it has no such frame, it sends the whole hour. A record that is there twice counts once, and the copy keeps the minute that the member lost.

**Test.** `a_copy_gets_all_later_minutes_of_a_member_that_has_lost_some`.

**Cost.** At each copy, both ends read up to two hours' files, where they only took their lengths.
