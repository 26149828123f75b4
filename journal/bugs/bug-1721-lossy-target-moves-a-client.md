# Bug 1721: a lossy target moved a client

**Found by** a Claude model's check of 0.5.0 against problems that users of similar programs report.

**How it showed.** A target that lost 70% through both exits made the client move, which reset its connections.

**Cause.** Eight misses counted if the other exit had had one answer.

**Fix.** A silence counts only if the other exit's answers meanwhile are too many for chance. [The design](../exits-are-held.md) has more.

**Test.** `nothing_moves_for_a_target_that_loses_most_probes_through_every_exit`.

**Cost.** A dead exit is left later if the standby is lossy too.
