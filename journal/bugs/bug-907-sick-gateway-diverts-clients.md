# Bug 907: a sick relay sent a sound leaf's clients far away

**Found by** the independent check of the core and the record, by a Claude model that had not written the code, on real daemons.

**How it showed.** A site's first gateway began to lose what it sent. New connections to an anycast leaf of that site went 60 ms away for a minute, although their path did not pass that gateway.

**Cause.** The map may lack a member's list, so its group's first gateway stood for it, also in the question whether it has a way back.

**Fix.** A member is judged by its own list where the map has that. Otherwise it has no way back only if none of its gateways has. That costs nothing.

**Test.** `a_leaf_keeps_its_clients_beside_a_sick_relay_that_their_traffic_does_not_pass`, in `crates/node/tests/node/sick_gateways.rs`.
