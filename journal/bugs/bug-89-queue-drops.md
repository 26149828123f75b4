# Bug 89: the node's counters missed what its own queue dropped

**Found by.** The check of the commands' answers at 0d14617, by a model that had not written the code.

**How it showed.** A relay dropped half of 10,000 packets before a full tunnel, and `neap status` showed no drop.

**Cause.** Only each peer counted them, and that count went with the peer.

**Fix.** They are added to a new `pace_drops` of the node as they happen. The dashboard's own series for them is gone, as it would show them twice.

**Tests.** `what_the_daemons_own_queue_drops_is_counted` in `tests/network/whole.rs`, which failed before.

**Cost.** An alert on the sum of `neap_dropped_packets_total` now sees full tunnels too.
