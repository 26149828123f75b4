# A drain said that open connections had ended

**Found by** two testers, both Claude models, each by itself.

**How it showed.** `neap drain --connections` ended at once where only the clients' `accept` had the address.

**Cause.** A node took for anycast only what its own filter let another node claim.

**Fix.** Any other node's claim to one of its single addresses counts. Packets to such an address are noted from the first question on.

**Left.** A standby that announces only a network around the address does not count. Nor could it: a hub's summary would make a drain wait for the operator's own login.

**Test.** `a_drain_waits_for_connections_to_an_address_whose_other_claims_its_own_filter_refuses`, which failed before.

**Cost.** Such a drain waits for at least 5 s.
