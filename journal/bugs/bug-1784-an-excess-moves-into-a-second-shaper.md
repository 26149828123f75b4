# Bug 1784: an excess moved into a second shaper (open)

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** The excess of one shaped line was shed onto another, and a third was lost for a minute beside an idle way.

**Cause.** A train of eight packets passes on the shaper's bucket.

**Fix.** None yet. [A proof of room](../proving-room.md) cured it on real daemons, in one run, and was taken out again.

**Test.** `shapers::an_excess_does_not_move_into_a_second_shaper` is expected to fail.
