# Bug 9: tunnels that went dark together were found one by one

**Found** by the check of the routing core at 0d14617, by a Claude model that had not written the code.

**How it showed.** A provider began to drop large datagrams on 32 of a node's 33 tunnels. A flow was dark for 14 s.

**Cause.** An idle tunnel is tested once in each epoch, so the flow had to find each of them itself.

**Fix.** A link that loses over half of its data has all of the node's links send padding of that size. The same fault at the receiver's provider is found by other nodes, so a node also tests its link to a neighbour when it hears of a failure on another's way there.

**Test.** The two `tunnels_of_a_*` tests in `sim/tests/sim/beliefs.rs` waited 13 and 16 s before the fix.

**Cost.** One packet of padding for each link, at most every 4 s, from the node's allowance. The other half of this bug is still open: size probes share a budget, so sixteen tunnels that narrow together take 14 s to be measured.
