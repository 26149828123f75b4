# A port that is translated without tracking answers no caller from afar

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** The seal dropped the answers. 0.4.0 passed them.

**Cause.** Such an answer looks like a packet that is translated to a lost network, which is the leak of 857.

**Fix.** A lost network is private, or the host has had a route to it. So a packet that tracking has not translated passes to any other address. Every host now remembers its routes for that, and not only one with chains for NAT.

**Test.** `a_caller_from_the_internet_whom_the_host_translates_without_tracking_is_answered`.

**Cost.** A host follows up to 4,096 of its routes, and saves their networks. A public network that was lost before Neap first ran is not known, so what is rewritten to it leaks as in 0.4.0.

The first fix left private callers out, as their answers look like packets for a LAN that has yet to come. But they have called, so the forward hook now notes them. One whose source is rewritten before routing is missed there.

A tester, a Claude model, showed that a restart emptied those notes, so that a stream to a silent caller hung. They now outlast it. A flush of the firewall still empties them.

**Such a caller is now answered from its second packet on.** The seal notes whom it has refused, and a chain before all rewriting listens for those. Noting every private sender there was dropped on paper: any server in a private cloud would fill the set, and its saved firewall, with its clients. `so_is_a_private_one_whose_source_is_rewritten_before_routing` passes, and `and_at_its_first_call` is expected to fail. Each packet that the host receives costs a lookup in a set that is mostly empty.
