# Bug 76: real daemons on busy hosts swing and flap

**Found** by runs of real daemons, in [the independent check](../independent-check.md) and on [a full machine](../a-full-machine.md), by Claude models. It is still open.

[Bug 75's](bug-75-flaps-and-swings.md) fixes take away most swings and severe flaps of the simulator's troubled hosts, and a link that has outlived a stall is suspended less readily. The rest was not fixed.

- **A stall of 0.1 s moves traffic for a minute.** Until it ends it looks just like a cut, and a return within the minute would be a flap. The only cure that we see is to wait for the suspension, which would double the time
  that every real failure takes. Suspecting a link later once it has stalled changed nothing in the search. The test is in `sim/tests/sim/false_failures.rs`, and is expected to fail.
- **A price outlasts a busy spell** (also bug 81). A queue counts from 0.3 ms, but goes on counting down to 0.15 ms, and ordinary hosts add about that much. Inside a site that can make a relay seem shorter.
  What is left of a queue of over 0.6 ms now gets no such margin, which costs at most one more announcement for each spell.
  `a_busy_spell_leaves_no_price_that_the_link_would_not_have_without_it` in `link/cost.rs` was expected to fail. A spell of 0.3 to 0.6 ms still leaves its price, and has such a test: without the margin, a queue near 0.3 ms would keep changing the cost.
  The cause comes from reading, and neither it nor the fix was traced on real daemons.
- **Moves on routes to other sites after a site's death,** and a route that an unrelated node's return moves, were not traced and have no test. Three later runs of 400 daemons had no flap.

The collapse after a site's death has [its own file](../a-sites-death.md).
