# 134. Each restart of an anycast node lost a round trip of its connections' packets

Fixed. Found by the check of the host's side and by that of a record of clients' packets, by two Claude models that had not written the code.

**How it showed.** A stream to an address that two nodes had lost 10 packets of 500 a second at every restart of its node. A stream to the node's own address lost none.

**Cause.** Whether a packet was to be held went by the node for new connections. A node that stops is drained, so that was already the other one, and packets went on to the node that had asked for a pause.

**Fix.** The hold asks the switch for the packet's real destination, as forwarding does.

**Cost.** None that was seen.

**Test.** `a_restart_loses_nothing_of_a_connection_to_the_nodes_anycast_address`, which failed before.
