# Bug 906: a sender kept a gateway whose only path was dark

**Found by** the independent check of the core and the record, by a Claude model that had not written the code, on real daemons.

**How it showed.** The only path to a shared network's nearest gateway dropped one sender's packets. That sender lost all for good, beside a sound second gateway.

**Cause.** A verdict on a path was thrown away if no other led to the same node, so the choice among gateways never heard of it.

**Fix.** The ingress remembers such a destination, and it counts as far as one with a dark tunnel. That lasts 2 minutes, and doubles up to 32 while the fault stays.

**Not built.** Test packets are made from a running flow's own, and none runs to that node any more. Ending the verdict at the next good receipt would bring the traffic back whenever other packets to that node arrive.

**Cost, and what is left.** Each return to a path that is still dark costs under 10 s again. A mended one waits for its verdict to run out. A single dark flow among others that arrive does not change its gateway.

**Test.** `a_sender_leaves_a_gateway_whose_only_path_drops_its_packets_and_returns_ever_more_seldom`, in `crates/node/tests/node/sick_gateways.rs`.
