# Bug 1012: `neap sla ADDRESS` left out the site of a wider network

**Found by** the tester of the operator's tools, a Claude model that had not written the code. 0.4.0 has it too.

**How it showed.** After a /24 had moved out of a /16, a past loss of 10% read as 0%.

**Cause.** Prefixes wider than today's were taken never to have had the address's traffic.

**Fix.** Every network around the address that has had traffic counts, except a default route.

**Test.** `an_address_keeps_its_figures_when_its_part_of_a_network_moves_to_another_site`, which failed before.

**Cost.** The answer can have rows for a hub's site that never had this address's traffic.
