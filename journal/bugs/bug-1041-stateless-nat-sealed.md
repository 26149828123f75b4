# A port that is translated without tracking answers no caller from afar

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** The seal dropped the answers. 0.4.0 passed them.

**Cause.** Such an answer looks like a packet that is translated to a lost network, which is the leak of 857.

**Fix.** A lost network is private, or the host has had a route to it. So a packet that tracking has not translated passes to any other address. Every host now remembers its routes for that, and not only one with chains for NAT.

**Test.** `a_caller_from_the_internet_whom_the_host_translates_without_tracking_is_answered`.

**Cost.** A host follows up to 4,096 of its routes, and saves their networks. A public network that was lost before Neap first ran is not known, so what is rewritten to it leaks as in 0.4.0.

The first fix left private callers out, as their answers look like packets for a LAN that has yet to come. But they have called, so the forward hook now notes them. One whose source is rewritten before routing is missed there: `so_is_a_private_one_whose_source_is_rewritten_before_routing` is expected to fail. Noting sources any earlier would cost every datagram of every tunnel a lookup.

A tester, a Claude model, showed that a restart emptied those notes, so that a stream to a silent caller hung. They now outlast it. A flush of the firewall still empties them.

A further mend was tried and undone. The seal noted whom it had refused, and a chain before all rewriting listened for those. The rewritten caller was then answered after a retry, at the cost of a lookup for every packet that the host receives. But that chain came before the firewall, and so [opened the seal](bug-1137-a-dropped-packet-opens-the-seal.md).
