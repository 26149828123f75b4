# Bug 670: each retry of a lossy ring lost data for 3 s

**Found by** a model that had not written the code; see [AF_XDP](../af-xdp.md).

**How it showed.** A card that drops some frames lost them for three checks, each time that it was tried again.

**Cause.** The patience did not shrink after a failure.

**Fix.** Once the socket has done better than the ring, one lossy check is enough, until a check finds the ring sound.

**Tests.** `a_ring_that_loses_data_again_is_left_at_the_first_check` was expected to fail, and passes.

**Cost.** A retry still loses for a second.
