# Bug 161: a tunnel that drops exactly one size is found late

**Found** by a tester of recorded traffic, a Claude model that had not written the code. It is what is left of [bug 121](bug-121-small-packets-lost-among-large.md).

**How it shows.** A flow of one packet of 500 bytes a second shares a tunnel with 300 others, and the path drops just its size. It was dark for 2 to 59 s beside a sound path.

**Likely cause.** An echo counts bytes in units of 16, so the padding misses the size by a little, passes, and is repeated only every 3 s. Sizes next to it are never tried.

**Test.** `padding_finds_a_lost_size_that_is_estimated_a_little_wrong` in `link/health/tests.rs` is expected to fail.

**Tried and undone.** Padding swept the 33 sizes around three estimates that agreed, if the other data had another size. In a model of the rounding, the median wait fell from 37 s to 6, and the share of draws over 10 s from 82% to 4%.
It was never run on real daemons, and with it one draw of `a_ring_turns_round_in_time_though_one_hop_is_slow` broke Repair. The sweep probably only redrew that run ([bug 10](bug-10-repair-fails-in-some-seeds.md)), but there was no time to mend the cause.

**Fixed** by [checking paths from end to end](../paths-end-to-end.md). The test is now `a_thin_flow_whose_one_size_is_dropped_leaves_by_itself`, on whole nodes.
