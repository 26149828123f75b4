# Bug 1787: bulk that did not slow down was never relieved

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** Steady UDP from port 443 went on losing 7 to 22% beside a way with room.

**Cause.** Bulk moved only to a path that was worth far more to it, which assumes that it takes whatever it is given.

**Fix.** A tunnel that bulk offers more than its capacity is *overrun*. Its excess claims room for its whole rate, as firm load does, on a path of any length. Bulk is also spread only once it has crowded a tunnel for a second: without that, a route moved one flow while the others were not yet counted, and was then on hold.

A prototype counted all such bulk as firm. That was not taken, because many real TCP flows on a narrow line lose as much, and games would be shed in their place. Trying the moves by worth first lost too: their grants reserve no rate, so seven flows went onto a line that had room for four.

**Test.** `bulk::bulk_that_keeps_losing_takes_any_way_with_room`, among the tests of whole nodes.

**Cost.** Bulk is spread a second later. TCP that happens to overrun its tunnel at that moment takes the nearest path with room, and not the best. A loss of under 2% does not count as an overrun. Bulk that is not yet overrun can still be spread onto an unmeasured line that is too narrow for it, for one hold.
