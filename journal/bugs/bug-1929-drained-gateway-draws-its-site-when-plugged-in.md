# Bug 1929: a drained BIRD gateway draws its site back each time that its uplink returns

**Found by** a Claude model's check of the second fixes to ranges, gateways and metered lines, on real daemons. **It is not mended.** What follows is the finder's report.

**Rank 2**, another shape of 1823. 0.5.0 fails the script too, and worse, by 1823 itself.

The preferred gateway is drained, and the router moves to the other. Its uplink is unplugged for 14 s and plugged in again. For 0.4 to 0.8 s on average its routes are `proto 78 metric 2048`, and the router sends the site's traffic to it: 35 and 83 packets in two returns, at 50 a second. None is lost if the uplink stays. With `BLINK=1` it goes again in that moment, as a loose plug does, and the site is dark for 4.4 to 4.5 s beside a sound gateway.

It showed in 5 runs of 5, and the outage in 4 blinks of 4. With the control the drained gateway draws nothing. Restarting a drained gateway with a working uplink did not show it.

**Promise.** O5. guide/subnets.md says that BIRD withdraws the prefixes "while the node is drained, if each of the node's networks has another working gateway".

**Cause,** from reading. `review_offer` (`crates/node/src/drain.rs:103`) ends the withdrawal once the node reaches no other gateway. On the return, a prefix is routed and shown before the withdrawal is in force again. A route that has been shown then stays so for 4 s after it is lost (`is_lost` in `crates/host/src/routes/mod.rs`).

**Test.** There is none yet.
