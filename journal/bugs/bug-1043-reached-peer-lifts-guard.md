# A new peer inside another node's network lifts its guard

**Found by** the tester of the operator's tools, a Claude model that had not written the code.

**How it showed.** 5 of 5 forwarded packets left in the clear, while `neap why` called them refused. 0.4.0 too.

**Cause.** A tunnel that works there is taken to show that the host's own routes lead to that network.

**Fix.** The network stays in the overlay, and the tunnel takes the bypass table, which now has a copy of each of the host's ways there. Only a prefix that holds both ends of the tunnel is still left to the host, as its own cloud network of [bug 215](bug-215-named-peer-cuts-off-own-network.md), and `neap why` now says so.

Three other ways were dropped on paper. Keeping the guard, or sealing only what is forwarded, would refuse a network that worked. A route in the exit's table would let all of the host's outside addresses answer in the clear, those of its LANs too.

A host that had been left to its own routes could be reached from that network by SSH. So TCP from its end of the tunnel passes too, but for a connection's first packet. A rule for all protocols would leak, since IPv6 takes that source after a guard has refused it.

**Test.** `peers_inside.rs`. The two tests of bug 215 had the host outside the network, and so demanded the leak. Their network now holds both ends.

**Cost.** Such a network's traffic moves into the overlay at the upgrade, and is refused while its gateway is lost. Its calls to the host's uplink are answered only over TCP. Four more rules.
