# Bug 1815: a drain took a site's only BGP routes, and passed

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** The standby gateway's BIRD was dead. A drain of the other gateway hid the overlay's routes from its BIRD, so the site's router had none. The command exited with 0, and the site stayed dark until `neap undrain`.

**Cause.** The command waited until the site no longer sent through this node, and took that silence for success.

**Fix.** It looks for 5 s at which shared networks send here, and passes only once other gateways have seen those. A network that is silent for 6 s and shows nowhere has the drain undone. That holds for static routers too, where a standby that cannot deliver silences the site's answers.

**What lost.** These were weighed, and not built. Awaiting every network that had sent lately would refuse a drain right after a ping, and nearly every drain of a site with hundreds of sparse prefixes. So traffic must go on during the looks, and only steady networks are awaited one by one. Draining again if the traffic does not come back after the undoing would pass a site whose programs gave up because of the outage.

**Test.** `a_drain_is_undone_if_its_network_falls_silent_and_shows_at_no_other_gateway`, and `a_drain_passes_if_its_networks_traffic_had_ended_just_before`. `a_gateways_drain_waits_until_its_network_sends_through_it_no_longer` demanded a pass on silence, and is replaced by `a_gateways_drain_waits_until_its_network_sends_through_another`.

**Cost.** A drain of a gateway whose site sends takes 5 s longer. The faulty site is dark for 6 s. Traffic that ends just as the drain begins makes it exit with 3.

**Open.** A site that sends nothing is not tested, as Neap does not see its router's routes.
