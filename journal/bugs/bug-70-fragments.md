# Bug 70: a full tunnel put fragments in a queue of their own

**Found by.** The check of tunnels and forwarding at 0d14617, by a model that had not written the code.

**How it showed.** A flow's small datagrams overtook its fragmented ones, and a light flow of fragments lost 90% beside a heavy one.

**Cause.** The queue hashed every fragment by its addresses alone.

**Fix.** A first fragment goes by its ports, and leaves word for the later ones. The queue does that under its own lock, where packets are in order, with the table that already chose their path.

**Tests.** `fragments_keep_their_flows_order_and_share_no_other_flows_drops` in `packet/tests/switch/queue.rs`, which failed before.

**Cost.** 4 KB for each paced tunnel.
