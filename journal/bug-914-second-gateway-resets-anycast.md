# Bug 914: a LAN's second gateway reset its anycast connections

**Found by** the check of clients and connectors at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A LAN went over to its second gateway. A connection was at the node that was nearest for both gateways, but the second sent it to a far one, which reset it.

**Cause.** For a day after an address got its second node, every unknown TCP connection was taken to be an idle one from before, and sent to the first node.

**Fix.** There are two parts, as neither is enough.

- A better first guess. The sweep of the table of flows notes each flow in a Bloom filter, which costs packets nothing. A connection that this run has never sent to the first node goes to the nearest. Where it may be from an earlier run, or the filter has filled up, the guess is as before.
- A second try. A host that lacks a connection answers with a reset without ACK. If that comes within 10 s from a node that was a guess, it is withheld, and the client's next segment goes to another node.

The first part alone would only move the harm, to connections that really are at the first node and change gateways. The second alone misses the case as it was found, where the reset can go back by the other gateway.

**Still open.** Only two nodes are tried, and a wrong guess is not mended if the reset takes another gateway. That includes a connection at the first node which the old guess happened to get right. UDP has no such signal. A whole fix needs the gateways to share their tables, which was not attempted.

**Tests.** `packet/tests/switch/anycast/guesses.rs`. Its first two failed before, and `a_connection_from_another_gateway_finds_the_farthest_of_three_nodes` is expected to fail.

**Cost.** 128 KiB on a node that sends. Each delivered TCP segment has its flags looked at, and one with FIN or RST costs a lookup.
