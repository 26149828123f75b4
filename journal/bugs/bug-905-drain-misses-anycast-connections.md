# A drain said that open connections had ended

**Found by** two testers, both Claude models, each by itself.

**How it showed.** `neap drain --connections` ended at once where only the clients' `accept` had the address.

**Cause.** A node took for anycast only what its own filter let another node claim.

**Fix.** Any other node's claim to one of its single addresses counts. Packets to such an address are noted from the first question on.

A network around the address counts too. So that a hub's summary does not make a drain wait for the operator's login, that leaves out the node's own address. I first took that to be the first in `addresses`, but their order is free. If two could be it, the drain waits for both.

**Tests.** `a_drain_waits_for_connections_to_an_address_whose_other_claims_its_own_filter_refuses` and `…_whose_standby_announces_a_network_around_it`, which both failed before.

**Cost.** Such a drain waits for at least 5 s.
