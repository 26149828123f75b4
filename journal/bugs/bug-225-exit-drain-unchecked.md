# Bug 225: an exit's drain neither checked nor watched its Internet traffic

**Found** by the third tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0d14617 has it too.

**How it showed.** `neap drain` said that 0.0 Mbit/s would move, and exited with 0. Then 3.6 of 12 Mbit/s arrived.

**Cause.** The node looked for heirs only among the prefixes that it accepts itself, and an exit does not accept another's default route.

**Fix.** A prefix is shared if any other node announces it, even if it is refused or suspended here. The senders then say who would get the traffic.

**Test.** `an_exits_drain_counts_its_traffic_and_is_refused_while_no_other_exit_would_take_that`. The tester's script failed before. It now passed once, and three times could not set up, as it expects a sender to stay after a short drain (see bug 197).

**Cost.** An exit's drain now takes a census, and asks its senders.
