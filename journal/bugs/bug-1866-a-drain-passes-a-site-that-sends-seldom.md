# Bug 1866: a drain passed while a LAN sent through the gateway every 8 s

**Found by** a Claude model's check of the fix of bug 1815, on real daemons.

**How it showed.** A drain that began just after a datagram exited with 0, and the later ones were lost when the gateway went down.

**Cause.** A network that paused during the 5 s of looks was taken to be done.

**Fix.** A network that has sent in the last 10 s, which is as long as flows are remembered, is watched until the wait is over or it shows at another gateway. If it sends here again, the drain fails.

**Test.** `a_drain_fails_while_a_network_that_sends_seldom_does_so_through_it`.

**Cost.** A drain just after a site's traffic has ended takes 20 s.

**Open.** A network with longer pauses can still be missed. So can one that sends this seldom and loses its BGP routes by the drain.
