# Bug 1714: fragments escaped `never` and `within`

**Found by** a Claude model's check of the forwarding plane of 0.5.0, on real daemons.

**How it showed.** Two programs on one host sent datagrams of 16 kB, one of them in a `never` class. With only a metered tunnel left, 125 of that class's 260,000 fragments crossed it, and 130 of the other's were dropped.

**Cause.** Only a first fragment has ports and a VNI, so it left its class and tenant in a table of 512 slots. A collision put it out, and the later fragments then took the word of the last datagram between the two hosts. The same guess served a fragment that had overtaken its first. Reading the code showed four more ways to the same leak:

- A note outlived its datagram, so an overtaker got the word of an earlier datagram with its id.
- Two sockets can use one id at the same time.
- Fragments inside VXLAN were keyed without the VNI, and threads could take them out of order.
- An ICMP error that quotes a later fragment has no ports to go by.

**Fix.** The notes are now in a map that nothing displaces for 2,048 datagrams, which also ends the collisions for paths, queues and gateways. Each note says whether it is sure: it is not once its datagram has ended, or if a rival had the same id. The strict rules take only a sure note. Otherwise the packet has every strict rule that its hidden headers could have given it. Priorities and paths still guess, as a wrong guess there breaks no promise.

I first meant to hold a stray fragment until its first came. But the packets that wait leave in order, so it would have held up the very fragment that it waited for.

**Tests.** `switch/strict_fragments.rs` in `neap-packet` has five, which all failed before. One plays two million fragments of 200 senders, and each gets exactly its datagram's rules. The finder's script now counts no leak and no loss.

**Cost.** In a fleet with strict rules, a fragment that arrives out of order from a LAN takes only a path that all of them allow, and is dropped if there is none. Each fragment takes a lock a few times. Whole packets take none, but their headers are read once more, and twice in such a fleet. None of this was timed.
