# Translated overlay traffic took the default route

**Found by** the independent check `host` at 0c5338a0, by a model that had not written the code.

**How it showed.** Once the LAN behind a gateway's DNAT was lost, 20 of 20 datagrams reached the default gateway.

**Cause.** The seal listed destinations, and saw only the translated one.

**Fix.** All that comes out of the overlay now needs a route that is no default route, or a reason: `seal/inbound.rs`. Its rules look at connections only on an exit or a host that translates, so a plain gateway still tracks nothing.
An `unreachable default` in the fence's table was dropped on paper, as it would cut off the callers of a port that is published into the overlay. So only nftables holds this.

Testers found three faults, all mended. An exit's client sent such packets to its exit. Callers from behind the default gateway were answered after DNAT, but not after plain masquerading. And the first of those fixes dropped DNAT to another node beside a rule for only some sources.

**Test.** `translating.rs`. The last fault has only the tester's script.

**Cost.** A target of DNAT behind the default gateway needs a route. Masqueraded connections from behind that gateway end at the upgrade, since they have no room for a label. Each packet out of the overlay takes one more lookup in a set, which was not timed.

**Since then** connections outlast the upgrade. The host remembers every network that it has had a route to, and an unlabelled answer passes if it is for none of them. After a restart without `state_dir` that is unknown, and such answers are refused. A network that was lost before the upgrade is unknown too, so its old connections leak as in 0.4.0 until their caller sends again. Test: `connections_from_before_the_seal_go_on_unless_their_network_is_lost`.
