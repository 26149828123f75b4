# Bug 80: a clock that was being slewed drew a flow onto a slower path

**Found** by the check of the routing core at 0d14617, by a Claude model that had not written the code.

**How it showed.** While a relay's clock ran a twelfth slow, its tunnel of 5 ms showed a distance of 0.02 ms.

**Cause.** A round trip subtracts the time for which the neighbour held the hello, which is up to 0.4 s by another clock. The opposite slew makes the tunnel seem longer.

**Fix.** While the clocks are unsound, and for a sudden drop that a slew could explain, a long-held round trip is left out and an immediate answer is asked for (`link/slew.rs`). An unslewed system clock was set aside: it stops in a suspend, and would not help beside an older neighbour.

**Test.** `a_clock_that_is_being_slewed_draws_no_flow_and_repels_none` in `sim/tests/sim/changing_tunnels.rs`.

**Cost.** Twice the hellos on such a link. A path that becomes shorter is noticed one round trip later.
