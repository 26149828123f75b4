# A tunnel's repeats hid its loss

**Found by** the independent check `reports` of 0c5338a0, by a model that had not written the code.

**How it showed.** An `interface` that lost 10% and repeated 25% read as without loss.

**Cause.** Each arrival counted.

**Fix.** Partly fixed. Both ends keep fingerprints of their last packets. If the ingress sent no two alike in a block, its query says so, and the egress counts repeats once. Without that flag a sender's own repeats would read as loss. Calling a block unknown when too many arrive would miss fewer repeats than losses.

**Left.** The tunnel's own loss, in `neap peers` and its price, still counts each arrival. That needs the same agreement in the hellos.

**Test.** `repeated_packets_hide_no_loss` in `node/tests/node/sla/unseen.rs` failed before. `a_tunnel_that_repeats_packets_has_its_loss_measured` is expected to fail.

**Cost.** A short hash for each packet at both ends, not measured. It needs this release on the whole path.
