# Bug 162: a dead gateway's name made its clients refuse its standby

**Found** by a second tester of the host and its tunnels, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** The office's name server, asked over the overlay, gave the dead gateway's LAN address. The client refused that LAN from the standby too, which cut the name server off. So the LAN came and went every 5 s, without end.

**Cause.** The present answer for a lost peer's name displaced any prefix, even one that a live node served.

**Fix.** It no longer does if the peer was last heard at another address, and a live node announces a network around the answer.

**Test.** `a_lost_peers_new_address_does_not_displace_a_network_that_a_live_node_serves`. Its first form waited for a counter that never moves. The second failed before the fix, on the refusal.

**Cost.** A peer that really moves into such a network must call first. A peer that has never been heard, in this run or in the state, still displaces the network, since that is the only way to call it.
