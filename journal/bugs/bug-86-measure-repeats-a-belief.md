# Bugs 86 and 90: a belief was given as a measurement

**Found** by the check of the operator's answers at 0d14617, by a Claude model that had not written the code.

**How it showed.** `neap measure` gave 1,000 Mbit/s for a line of 10 whose `bandwidth` said so, and 100 for a line that had since fallen to 10. With too low a hint, the history said that 78% was dropped when nothing was.

**Cause.** The command read the capacity that routing believes, and sent nothing if that was enough. And the core called any limit measured, a hint included.

**Fix.** `link/capacity/survey.rs` measures from nothing, with trains sized as for a new link, and drops a limit that the result refutes. The map, and so a drain's check and a sweep, and the history's overloads no longer take a hint for a measurement. `neap peers` speaks of drops only while a pace is set.
Wiping the link's beliefs would have been shorter, but would have lost a policer's limit, which no train can find again.

**Tests.** Both tests of `daemon/tests/operate/measuring.rs` fail with 0d14617.

**Cost.** Every measurement sends trains. After a restart the map shows no capacity for a tunnel until it has been measured again.
A drain's check went on trusting a line that was once measured as wide enough, until [bug 57](bug-57-drain-check-misses.md) was fixed.
