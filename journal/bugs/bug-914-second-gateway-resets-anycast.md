# Bug 914: a LAN's second gateway reset its anycast connections

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A LAN went over to its second gateway. A connection was at the node that was nearest for both gateways, but the second sent it to a far one, which reset it.

**Cause.** For a day after an address got its second node, every unknown TCP connection was taken to be an idle one from before, and sent to the first node.

**Fix.** There are two parts, as neither is enough.

- A better first guess. The sweep of the table of flows notes each flow in a Bloom filter, which costs packets nothing. A connection that this run has never sent to the first node goes to the nearest. Where it may be from an earlier run, or the filter has filled up, the guess is as before.
- A search. A host that lacks a connection answers with a reset without ACK. That is withheld, and the client's next segment goes to the next node. So does a segment that the client sends again, or one that shows that the server has, since the reset may be dropped or go by the old gateway. That one withholds it, as it knows the right node.

The first part alone would only move the harm, to connections that really are at the first node. The first search tried two nodes and needed the reset, so an idle connection from before a start without state hung at a node with a firewall. A search that ended after a fixed time would strand a connection whose last packet was a chance retransmission.

The second search moved on at each retransmission, and remembered the node that it was trying. Its tester, a Claude model, showed that one loss then stalled a connection for 27 s among eight nodes, and that a restart kept the wrong node. It now takes two retransmissions, returns to the likeliest node between tries, and remembers only that. The next tester found that a restart then forgot a node that had been found, so an answer makes its node the likeliest.

**Still open.** UDP has no such signal, and goes to the nearest node. That needs the gateways to share their tables, which was not attempted.

**Tests.** `packet/tests/switch/anycast/misread_faults.rs`. Its first two failed before, as did those of three nodes and of an idle connection.

**Cost.** 128 KiB on a node that sends. Each delivered TCP segment has its flags looked at, and one with FIN or RST costs a lookup. Each wrong node costs the connection a retransmission, or two if it is silent, and each doubles the wait: the last of five silent nodes takes 27 s. Two real losses in a row in its first 10 s cost one more.

**Keepalives (open).** The tester of clients and connectors, a Claude model, found that an idle connection's keepalives all go to a silent wrong node. Nothing was built. A client's answers to its server's probes look the same whether they arrive or not, so a search by them would also send sound connections to a node that resets them. `an_idle_connection_finds_its_node_before_its_keepalives_run_out` is expected to fail.
