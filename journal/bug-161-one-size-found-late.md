# Bug 161: a tunnel that drops exactly one size is found late (mostly fixed)

**Found** by a tester of recorded traffic, a Claude model that had not written the code. It is what is left of [bug 121](bug-121-small-packets-lost-among-large.md).

**How it shows.** A flow of one packet of 500 bytes a second shares a tunnel with 300 others, and the path drops just its size. It was dark for 2 to 59 s beside a sound path.

**Likely cause.** An echo counts bytes in units of 16, so the padding misses the size by a little, passes, and is repeated only every 3 s. Sizes next to it are never tried.

**Fix.** If three estimates agree, and the rest of the data has another size, padding sweeps the 33 sizes around their mean, one for each echo. A loss of any other size ends that.
In a model of the rounding, the median wait fell from 37 s to 6, and the share of draws that take over 10 s from 82% to 4%. The fix was not run on real daemons.

**Tests.** `padding_finds_a_lost_size_that_is_estimated_a_little_wrong` in `link/health/tests.rs`. It was expected to fail, with two fixed estimates, and now has 400 draws of them. The one after it asks for 10 s in every draw, and is expected to fail.

**Cost.** Three chance losses of one size within seconds, among traffic of mixed sizes, cost up to 33 packets of padding.

**What is left.** A size far from the first estimates is reached late. Among traffic of nearly the same size there is no sweep, since any slight loss would then start one.
