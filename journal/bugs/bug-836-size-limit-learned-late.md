# Bug 836: the first full packets left as fragments

**Found by** a model, in the work on [the stamps](bug-658-659-765-766-sla-too-low.md).

**How it showed.** Where fragments are dropped, full packets were lost for half a second on each tunnel that they outgrew.

**Cause.** A tunnel took the kernel's MTU for its limit only after a larger datagram had been sent.

**Fix.** The limit always applies. An interface's follows its MTU at once. An encrypted tunnel asks when it comes up or changes its path, and every 20 s. The log and `neap peers` still name a tunnel only once it has had to cut.

**Tests.** `a_full_packet_whose_stamp_outgrows_the_tunnel_needs_no_fragments` was expected to fail, and passes. The restart test with a small MTU demanded that some datagram was dropped, which was this bug, and now demands that no packet ever is.

**Cost.** One route lookup for each encrypted tunnel at those times. A new report by ICMP is still noticed up to 0.5 s late.
