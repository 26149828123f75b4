# Bug 1066: a drain's question to the other gateway left out the VNI

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 asks nothing at all.

**How it showed.** The other gateway's tenants refused a flow for its VNI, and `--check` passed.

**Cause.** The question had only the two addresses.

**Fix.** It has the VNI too. A sender notes none for frames without IP packets, such as ARP. Beside those, and a gateway that may be stricter, the check says that it does not know.

**Test.** `a_check_finds_that_another_gateway_would_refuse_a_vni`, which failed before.

**Cost.** Nine flows fit a question, where ten did.

That doubt first fell on traffic that stays, and on gateways without tenants, as a Claude model found in its test of the fix. The test is `an_unnoted_vni_casts_no_doubt_on_a_gateway_without_tenants`.
