# Bug 1852: a target that went down for everyone moved a client

**Found by** a Claude model's check of the fixes after 0.5.0.

**How it showed.** Each exit already missed one other target.

**Cause.** The first fix of bug 1717 charged an exit with any silent target, and the one in use is probed more often.

**Fix.** That now holds only if no target answers through the exit.

**Test.** `nothing_moves_for_a_target_that_goes_down_everywhere_while_each_exit_fails_another`.

**Cost.** None.
