# Bug 961: originals that moved onto their copies' path lost a packet

**Found by** a developer, a Claude model, who ran the test of bug 884 on other seeds.

**How it showed.** On 7 seeds of 24, the drain of the originals' relay lost packets, one in each case that was traced. Unprotected, none was lost.

**Cause.** The copies stayed on the path, which had room for only one of the two, until they were evicted.

**Fix.** When the originals move onto the second path, the copies stop at that instant, and ask for room anew.

**Tests.** `copies_are_no_load_that_must_fit_in_a_drain`, which failed with `NEAP_SEED=2`.

**Cost.** No copies for the time of that claim.
