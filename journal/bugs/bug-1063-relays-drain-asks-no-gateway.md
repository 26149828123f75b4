# Bug 1063: a relay's drain sent traffic to a gateway that refused it

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** The drain lengthened the way to one gateway, so the sender went to the other, and lost everything. `--check` had passed.

**Cause.** Only a gateway's own drain [asked its heir](bug-925-drain-hands-traffic-to-refusal.md).

**Fix.** The same questions are put for all traffic that the check expects to change its gateway.

**Test.** `a_relays_drain_asks_the_gateway_that_it_would_send_the_traffic_to`, which failed before.

**Cost.** An errand for each such gateway.
