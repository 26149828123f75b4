# Bug 819: full protected packets kept four times the loss

**Found by** a model that ran the tests of whole nodes on other seeds.

**How it showed.** Of 2% loss on a sole path, about 0.2% was left, where small packets keep 0.04%.

**Cause.** The original and the copy each crossed in two pieces, and either lost piece lost the whole.

**Fix.** A parity piece follows a copy's pieces, and makes up for any one of them.

**Not chosen.** Leaving the stamp out saves only the first hop, and hides the packet from `neap sla`.

**What failed.** At first only the sender counted the parity's bytes. Half of the copies were then stopped, and 1% was lost, until the receiver counted them too.

**Tests.** `a_sole_path_that_loses_2_percent_leaves_a_thousandth_of_full_packets` was expected to fail, and passes. `parity_makes_up_for_any_one_piece_and_never_gives_a_datagram_twice` is new.

**Cost.** Such a copy takes half as much again. The tunnel's load and pace count that, but its claim for room and `OVERHEAD` do not. It needs capability 2, so there is no parity towards 0.4.0.
