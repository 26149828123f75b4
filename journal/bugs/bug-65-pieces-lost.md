# Bug 65: packets in pieces vanished between threads

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** With `mtu = 1500` and one fast TCP flow, 0.2 to 0.36% of the packets vanished in the receiver, and no counter moved.

**Cause.** Incomplete datagrams had 64 slots, chosen by number. A thread that was 64 datagrams ahead or behind evicted one whose pieces were in two batches.

**Fix.** Up to 256 incomplete datagrams are kept by their label, and are given up only for age or room. Those are counted as `piece_drops`. Packets that a removed peer's queue held, and each packet of a stale bundle, are now counted too.

**Tests.** `a_datagram_whose_pieces_are_in_two_threads_batches_is_not_lost` in `packet/tests/narrow.rs` failed before. `each_datagram_is_either_whole_or_counted_as_lost` and `a_packet_that_loses_a_piece_is_counted` show the counter. The first version of the last also dropped the link's padding, which goes in pieces too, and failed for that.

**Cost.** At most 2.5 MB for a tunnel that loses pieces, where it was 0.6.
