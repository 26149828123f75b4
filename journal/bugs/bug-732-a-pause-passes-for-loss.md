# Bug 732: a pause passed for loss

Found by the seeded search, and traced by a Claude model. All figures are of the simulator.

**Cause.** A pause of 0.3 s cost 20 packets. Loss is not priced for its first 4 s, in case it is a burst. The mean of 2% was then announced, although the 220 packets since had all arrived.

**Fix.** A sound tunnel does not become lossy while the packets since its last loss speak clearly against that mean.

**What failed.** Comparing them with the lower, sure loss was too weak. Holding back slight prices too broke `copies_leave_a_path_that_loses_together_with_the_first`.

**Test.** `a_sound_tunnel_is_not_found_lossy_after_its_ends_were_paused`, which was expected to fail.

**Cost.** A real loss that has a lucky run is found with its next lost packet.
