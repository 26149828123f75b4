# Bug 183: a peer whose name moves into a served network is never called (open)

**Found** by a tester of this round's fixes, a Claude model that had not written them, on real daemons. The fix of bug 162 causes it.

**How it shows.** A peer that does not call moves to an address inside another node's network, and its name follows. The tunnel stays down. At 0d14617 it came up in 2 s, and that whole network was refused from then on.

**Why the fix stays.** The old bug cut a whole network off after an ordinary fault. This one costs one tunnel, which the peer can mend by calling. The log now names the peer and the address.

**Considered.** Refusing the network once for 2 s as a trial would give errors to its users just after a gateway's death. Keeping to the old rule for peers that are no gateway of that network brings bug 162 back for any host in an office with split DNS.

**Next to try.** A route to that one address that only the tunnels' marked datagrams take, as the guard of such a prefix has already.

**Test.** `a_peer_that_moves_into_a_network_that_a_live_node_serves_is_called_outside_the_overlay`, which is expected to fail.
