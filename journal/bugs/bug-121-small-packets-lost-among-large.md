# Bug 121: padding had the wrong size where small packets were lost among large ones

**Found** by a tester of recorded traffic, a Claude model.

**How it showed.** A tunnel dropped datagrams of 250 to 350 bytes. It was left, cleared 7 s later, and a game that returned was dark for its whole hold.

**Cause.** The lost bytes were taken to be packets of the mean size, so the padding had the other stream's size, and passed.

**Fix.** The size is also estimated from the count of lost packets. Padding tries both estimates in turn and keeps to one that is lost (`link/health/shape.rs`). The tester also found that such a relapse does not lift the hold. That is left, since no guess may refund a hold.

With this change one draw of `a_tunnel_that_loses_almost_half_ranks_above_a_hole` flapped. The cause was older: on 800 draws 35 failed with 0d14617, and 34 now. Chance threw away a good estimate of a loss near one half, so that now takes more evidence.

**Test.** `padding_finds_the_size_of_small_packets_that_are_lost_among_large_ones` in `link/health/tests.rs`, with one of the new estimate in `link/sample.rs`. Both use a new field, so it was the tester's script that failed before the fix.

**Cost.** None known. A fault that neither estimate meets can still hold a flow dark, if that flow is under half of its tunnel.
