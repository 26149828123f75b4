# 116. Two neighbours that restarted together lost their own packets

Fixed. Found at 0d14617 by the first test of the operator's tools, by a Claude model that had not written the code.

**How it showed.** Both got SIGTERM at once, and 1 to 5 packets of 200 a second were lost, in 8 restarts of 9.

**Cause.** Packets for the neighbour that had asked for a pause waited in the daemon's memory, and the daemon exited with them. Only what was still in the device reached the next one.

**Fix.** The host's waiting packets go into the bequest. Other nodes' packets do not, as a restarted node relays nothing that it held. A daemon that is stopping also asks a neighbour that comes up meanwhile to pause, and gives no handshake that it would not be there to finish.

**Cost.** The bequest can have 8 MiB of packets, in the keeper's memory for up to 3.5 s.

**Test.** `two_neighbours_that_restart_together_lose_nothing`, which failed before.
