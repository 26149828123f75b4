# Bug 1762: restarting the only relay that a rule allows lost packets

**Found by** a Claude model's check of 0.5.0 against the clients' record.

**How it showed.** Packets were lost at each orderly restart, but only if there was a standby that their rule forbade.

**Cause.** Packets waited for a relay only if the vector's route to their destination led through it. The vector had moved to the standby, and the bound packets had not.

**Fix.** A link whose neighbour has asked for a pause is closed to waypoints, in the daemon and in the kernel alike. A bound packet waits if the next node that it names is awaited, or if it is at a relay that is itself restarting.

**Test.** `the_restart_of_the_only_relay_that_a_rule_allows_loses_no_packet`.

**Cost.** A relay may hold bound packets for up to 4 s.
