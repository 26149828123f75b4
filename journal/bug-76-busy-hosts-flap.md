# Bug 76: real daemons on busy hosts swing and flap

**Found** by runs of real daemons, in [the independent check](independent-check.md) and on [a full machine](a-full-machine.md), by Claude models. It is still open.

[Bug 75's](bug-75-flaps-and-swings.md) fixes take away most swings and severe flaps of the simulator's troubled hosts, and a link that has outlived a stall is suspended less readily. The rest was not fixed.

- **A stall of 0.1 s moves traffic for a minute.** Until it ends it looks just like a cut, and a return within the minute would be a flap. The only cure that we see is to wait for the suspension, which would double the time
  that every real failure takes. Suspecting a link later once it has stalled changed nothing in the search. The test is in `sim/tests/sim/false_failures.rs`, and is expected to fail.
- **A price outlasts a busy spell** (also bug 81). A queue counts from 0.3 ms, but goes on counting down to 0.15 ms, and ordinary hosts add about that much. Inside a site that can make a relay seem shorter.
  This comes from reading, and from a test in `link/cost.rs` that is expected to fail. It was not traced on real daemons, and no fix was tried.
- **Moves on routes to other sites after a site's death,** and a route that an unrelated node's return moves, were not traced and have no test. Three later runs of 400 daemons had no flap.
