# After a quiet minute, an exit outlasted its VPN

**Found by** the tester of the host, a Claude model that had not written the code. 0.4.0 does the same.

**How it showed.** None of 1,000 pings was answered, beside a sound second exit.

**Cause.** A monitor's unmarked trickle had displaced the VPN's mark from the exit's memory.

**Fix.** A mark that has served the clients [is kept](an-exits-way-out.md). Once most packets are lost with it, a way for special packets no longer counts.

**Test.** `nor_does_such_a_way_keep_an_exit_that_loses_most_packets`.

**Cost.** While only the trickle flows, the exit stays, as clients that have moved to another mark look the same. So returning traffic is lost for up to 5 s. The tester's script loses 78 to 92 of its 1,000 pings, and still calls that wrong.
