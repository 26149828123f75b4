# A tunnel's repeats hid its loss

**Found by** the independent check `reports` of 0c5338a0, by a model that had not written the code.

**How it showed.** An `interface` that lost 10% and repeated 25% read as without loss.

**Cause.** Each arrival counted.

**Fix.** The far end of an interface drops a datagram that is like a recent one, so no count after it sees the repeat: not the tunnel's loss and price, the watch on paths, or `neap sla`. The near end looks for like datagrams too, and numbers them, so that what a program sends twice arrives twice.

A first fix had the ingress and the egress keep fingerprints. It left the tunnel's own loss wrong, and [failed beside a sender that repeats](bug-936-senders-repeats-hide-loss.md). A number on every datagram would need no fingerprints, but full-size packets have no room for it over WireGuard. My first fingerprint lacked the length, and took the number 0 for a packet's own last zeros.

**Left.** It needs this release at both ends of the tunnel. A repeat that comes many hundreds of datagrams late is missed, and so are those of acknowledgements and filler. `a_tunnel_to_the_last_release_that_repeats_packets_has_its_loss_measured` and `so_has_one_that_repeats_them_very_late` are expected to fail.

**Tests.** `node/tests/node/sla/repeats.rs`. `repeated_packets_hide_no_loss` and `a_tunnel_that_repeats_packets_has_its_loss_measured` failed before.

**Cost.** A short hash and an atomic write for each packet at both ends of an interface, and 8 KiB for each. Two bytes on the packets after one that was sent twice. A new capability.

**Repeats that are missed now make the loss a range,** once a block has had more arrivals than packets. For a minute, four times the greatest surplus of each block's packets count as unknown. The factor is a guess, as the surplus is only the repeats less the losses. Calling the whole minute unknown would cost a day its figure for one stray repeat. With 10% lost and 10% repeated beside 0.4.0, the loss had read as 1.9% for 8.7%. The test is `repeats_that_pass_an_end_of_the_last_release_make_the_loss_a_range`, which failed before.

No more can be done beside 0.4.0. As a receiver it reports one count for both, and as a sender it gives a program's own twins the same bytes as a repeat.

With `NEAP_SEED=42`, `a_tunnel_that_repeats_packets_has_its_loss_measured` fails. When all kinds of datagram are repeated, the tunnel's 10% reads as 2% for 30 s, where another seed took 12 s. Repeats of data alone delay nothing, so repeated filler is the likely cause.
