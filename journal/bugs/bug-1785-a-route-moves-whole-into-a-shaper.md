# Bug 1785: a route moved whole into a shaper (open)

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** A route that lost nothing moved onto a shaped found tunnel, and lost 54% for a minute.

**Cause.** As in [bug 1784](bug-1784-an-excess-moves-into-a-second-shaper.md).

**Fix.** None yet. [A proof of room](../proving-room.md) cured a simulated case in which the shaped tunnel becomes shorter. It was not tried with a found tunnel.

**Test.** `shapers::a_route_that_loses_nothing_does_not_move_whole_into_a_shaper_that_has_become_shorter` is expected to fail.
