# Bug 1710: a derived range held the endpoint of a pool's gateway

**Found by** a Claude model's check of the fleets and pools of 0.5.0.

**How it showed.** Members could not call the gateway after `neap guard`.

**Cause.** Only the endpoints of the inventory's tunnels kept a network out of the ranges.

**Fix.** Those of pools' gateways do too.

**Test.** `a_network_around_the_endpoint_of_a_gateway_is_no_range`.

**Cost.** Such a network is guarded by the policy's list alone.
