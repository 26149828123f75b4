# Bug 1786: QUIC was bulk to the queue, but not to routing

**Found by** a Claude model's check of the core of 0.5.0, on real daemons.

**How it showed.** QUIC on another port than 443 paused after its handshake, and then lost 43% for good beside an idle way.

**Cause.** The queue knew the flows by their scrambled first bytes. The flow table knew QUIC only by its port or handshake, and had forgotten that. So the owner saw no firm load to shed, and the ingress no bulk to spread.

**Fix.** The flow table asks the labeller that the queues go by.

**Test.** `bulk::quic_on_another_port_leaves_a_line_that_it_overloads`, among the tests of whole nodes.

**Cost.** One more look-up at the ingress for each run of a flow's packets.
