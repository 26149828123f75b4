# A port that is translated without tracking answers no caller from afar

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** The seal dropped the answers. 0.4.0 passed them.

**Cause.** Such an answer looks like a packet that is translated to a lost network, which is the leak of 857.

**Fix.** A lost network is private, or the host has had a route to it. So a packet that tracking has not translated passes to any other address. Every host now remembers its routes for that, and not only one with chains for NAT.

**Test.** `a_caller_from_the_internet_whom_the_host_translates_without_tracking_is_answered`.

**Cost.** A host follows up to 4,096 of its routes, and saves their networks. A public network that was lost before Neap first ran is not known, so what is rewritten to it leaks as in 0.4.0.

A private caller behind the default route still needs a route. Its answer and a packet for a LAN that has yet to come are the same packet on the same host, and the test demands that the second is dropped.
