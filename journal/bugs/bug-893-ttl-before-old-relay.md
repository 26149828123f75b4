# Bug 893: a protected packet kept its TTL around a relay of 0.3.0

**Found by** the independent check `plane` of 0c5338a0, made by a model that had not written the code.

**How it showed.** `traceroute` left out a hop.

**Cause.** The relay wrapped the packet before it lowered the TTL, and later relays lowered only the carrier's.

**Fix.** The relay lowers it first, and the egress takes off the hops that the carrier has made. With [bug 892](bug-892-rolled-back-egress.md), carriers are brief anyway.

**Tests.** `every_relay_lowers_the_ttl_of_an_original_that_crosses_an_old_one`, which failed before. The script passed three times, and once as its control.

**Cost.** None.
