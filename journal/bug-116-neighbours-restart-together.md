# 116. Two neighbours that restart together lose their own packets

Not reached. Found at 0d14617 by the first test of the operator's tools in this round, by a Claude model that had not written the code.

**How it shows.** Both get SIGTERM at once, and 1 to 5 packets of 200 a second are lost, in 8 restarts of 9.

**Cause, as read.** Packets for the neighbour that has asked for a pause wait in the daemon's memory, and the daemon exits with them. Only what is still in the device reaches the next one.

**Test.** `two_neighbours_that_restart_together_lose_nothing`, which is expected to fail.
