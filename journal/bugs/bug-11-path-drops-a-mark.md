# Bug 11: a path that dropped one mark lost a thin flow for good

**Found** by the check of earlier reports at 0d14617, by a Claude model that had not written the code.

**How it showed.** A path dropped datagrams with ECN. A flow that used it lost everything beside 30 Mbit/s that did not, and the tunnel showed 0.5% loss.

**Cause.** Marks are copied outward, but no test bore one, and loss is counted for the tunnel as a whole.

**Fix.** Each class in use is tested with tiny size probes, which 0d14617 answers too. One that the path drops is left off the outer header (`forward/marks.rs`), so the flow need not even move.

**Test.** `a_mark_that_the_path_drops_is_left_off_even_if_only_a_thin_flow_bears_it` in `daemon/tests/network/underlay.rs` fails with 0d14617.

**Cost.** A probe and its answer every 3 s for each class on each tunnel. A path that drops only a part of a class is still not found.
