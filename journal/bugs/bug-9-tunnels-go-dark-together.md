# Bug 9: tunnels that went dark together were found one by one

**Found** by the check of the routing core at 0d14617, by a Claude model that had not written the code.

**How it showed.** A provider began to drop large datagrams on 32 of a node's 33 tunnels. A flow was dark for 14 s.

**Cause.** An idle tunnel is tested once in each epoch, so the flow had to find each of them itself.

**Fix.** A link that loses over half of its data has all of the node's links send padding of that size. The same fault at the receiver's provider is found by other nodes, so a node also tests its link to a neighbour when it hears of a failure on another's way there.

**Test.** The two `tunnels_of_a_*` tests in `sim/tests/sim/changing_tunnels.rs` waited 13 and 16 s before the fix.

**Cost.** One packet of padding for each link, at most every 4 s, from the node's allowance.

## Tunnels that narrow together

**Cause.** Size probes share a budget, and each tunnel needed twelve misses. So the last of sixteen was measured after 14 s, or 26 s if they were holes.

**Fix.** Once one of a node's tunnels is all but sure to be narrow, three misses do for the others, for 10 s. The last of sixteen then takes 4.8 or 5.2 s. The budget is the same.

**Test.** `sixteen_tunnels_that_narrow_together_are_measured_within_ten_seconds` in `packet/tests/narrow.rs` was expected to fail.

**Cost.** In those 10 s, a wide tunnel that loses half of everything is taken for a narrow one once in eight tests, until the next.

## Dozens that narrow together

**Cause.** Even three misses each took forty tunnels over 10 s.

**Fix.** A tunnel need not be measured to be safe, since pieces pass a wide tunnel too. Once three have narrowed within 10 s, the others that send such datagrams cut at the least of their limits, each until its own test ends.
Forty, or 300, then all cut within 5 s of the first test, which may itself not be due for 5 s.

**Tests.** `any_number_of_tunnels_that_narrow_together_soon_cut_what_they_would_drop` in `packet/tests/narrow.rs` replaces the test with forty that was expected to fail. That one asked for each tunnel's own measurement, which is as slow as before.
The one after it shows that wide tunnels stop cutting.

**Cost.** For some seconds wide tunnels send pieces, which is slower, and `neap peers` shows the limit for them too.
