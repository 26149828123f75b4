# Bug 904: a leaf kept a gateway whose way back was dark

**Found by** the independent check of the core and the record, by a Claude model that had not written the code, on real daemons.

**How it showed.** A leaf in a group got no answer from a shared network for good, beside a sound second gateway. Its own relay changed over in 1.4 s.

**Cause.** The search for nodes without a way back walks the map's lists backwards. Gateways leave their group's members out of their lists, so on a member it found nothing.

**Fix.** It also starts from the tunnels that the leaf's gateways have told it of. That costs nothing.

**Test.** `a_leaf_leaves_a_gateway_whose_way_back_drops_all_data`, in `crates/node/tests/node/sick_gateways.rs`.
