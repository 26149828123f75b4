# After a quiet minute, an exit outlasted its VPN

**Found by** the tester of the host, a Claude model that had not written the code. 0.4.0 does the same.

**How it showed.** None of 1,000 pings was answered, beside a sound second exit.

**Cause.** A monitor's unmarked trickle had displaced the VPN's mark from the exit's memory.

**Fix.** A mark that has served the clients [is kept](../an-exits-way-out.md). A way for special packets counts only if it has carried a tenth of all, and only until most packets are being lost. The first fix had only the second condition, so returning traffic was lost for seconds: 78 to 92 of the 1,000 pings.

**Test.** `nor_does_such_a_way_keep_an_exit_that_loses_most_packets` and the one behind it.
