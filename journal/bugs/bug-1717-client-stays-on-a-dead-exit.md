# Bug 1717: a client stayed with a dead exit if the standby missed a target

**Found by** a Claude model's check of the edge of 0.5.0.

**How it showed.** Each exit had one failure against it, so the client never moved.

**Cause.** A silence counted only while its target answered through another exit.

**Fix.** Once an exit has failed one target, and none answers through it, all count. [The design](../exits-are-held.md) has more.

**Test.** `a_dead_exit_is_left_for_a_standby_that_misses_a_target_or_loses_some_answers`.

**Cost.** None.
