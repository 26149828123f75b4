# Bug 5: an overloaded host hid black holes on its other tunnels

**Found** by the check of recorded traffic at 0d14617, by a Claude model that had not written the code.

**How it showed.** While one neighbour flooded a node, another neighbour's tunnel to it dropped all data. A game lost everything for the 30 s that were watched, and the tunnel showed no loss.

**Cause.** The node said on every link that it was dropping data, and a neighbour accepted that excuse for any loss, for any length of time.

**Fix.** The node says it only on the links whose receive queue has shed. And the excuse ends once over half of the data has been lost for 4 s, which covers links that share the flood's queue, and far ends that run 0d14617.
Data is counted apart from hellos for that, or a thin flow would never reach a half.

**Tests.** `a_host_that_keeps_shedding_hides_no_black_hole` in `sim/tests/capacity/host.rs` failed before the fix. A unit test of health demanded that total loss be excused for a minute. It now demands the bound, and that lesser loss stay excused.

**Cost.** A host that drops over half of a tunnel's data for over 4 s, in spite of the sender's pace, now makes that tunnel lossy.
