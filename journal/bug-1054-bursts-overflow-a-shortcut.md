# Bug 1054: a flow is moved onto a line that its bursts overflow

Found on real daemons by a tester of the fixes to routing, a Claude model. 0.4.0 has it too. **Open, and no fix has been tried.**

**How it shows.** A flow sends 120 kB at 5.8 Mbit/s every 5.3 s. It is moved to a shortcut of 2 Mbit/s, loses 44%, and stays.

**Cause,** from reading. Room is claimed for the rate that the meter shows, which between bursts is little or none. No overflow lasts long enough to shed the flow.

**Test.** `no_flow_is_moved_onto_a_line_that_its_bursts_overflow` is expected to fail.
