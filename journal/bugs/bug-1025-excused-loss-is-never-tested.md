# Bug 1025: traffic returned to a tunnel whose loss had been excused

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**How it showed.** In seeds 29613 and 9800822 a tunnel began to drop all or most data, and its flows spilled off it. They came back 60 and 9 s later, were lost again, and broke Repair.

**Cause.** The loss passed for an overload, which ends all suspicion, and nothing tests an idle tunnel.

**Fix.** A tunnel whose traffic leaves while it loses about half is sent padding until eight packets have passed.

**Test.** `a_loss_of_over_half_that_an_overload_excused_is_tested_once_the_traffic_has_left`. Those networks seldom fail in other draws, so they say little of the gain.

**Cost.** Up to 11 kB after each such overload.
