# Bug 183: a peer whose name moves into a served network is never called

**Found** by a tester of earlier fixes, a Claude model that had not written them, on real daemons. The fix of bug 162 causes it.

**How it shows.** A peer that does not call moves to an address inside another node's network, and its name follows. The tunnel stays down. At 0d14617 it came up in 2 s, and that whole network was refused from then on.

**Cause.** The call took the network's route into the overlay, and was dropped. Nor could the peer mend it by calling, as this page once said: the answer went the same way.

**Fix** (`kernel/bypass.rs`). While a lost peer's name gives such an address, a table of ours has a copy of the host's own route to it, and only the tunnels' datagrams look there. An authentic answer from there that did not come through the overlay shows that the peer has moved. The tunnel follows, and the network is then refused, as the manual has always said.
It first waits a second for the peer to be heard on its old path. Otherwise a gateway that came back, and could be reached at both addresses, might cost its clients their network.

**Set aside.** Refusing the network for 2 s as a trial gives errors to its users just after a gateway's death. Keeping to the old rule for peers that are no gateway of that network brings bug 162 back. Binding the call to a device meets the guard (bug 172).

**Wrong guess.** One rule for `iif lo` and the port was to serve both the call and a strict reverse-path filter. The kernel reads no ports for such a rule alone, as bug 106 had found.

**Tests.** Three in `operate/moving.rs`, with a real peer. They replace the test that was expected to fail, which only looked at the route.

**Cost.** Up to two rules, and a read of the main table every 5 s, while such a peer is lost. Only the main table's route is copied.
