# Bug 1080: `drain --connections` missed running connections

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** It said that all had ended during a server's UDP stream, beside an idle connection that the host redirected to another port, and beside one that the server had half closed.

**Causes.** Only packets to the address were noted. A redirected socket has another local address. And FIN_WAIT2 did not count as open.

**Fix.** Packets from the address count too. Connection tracking says which sockets were meant for it. FIN_WAIT2 counts while a program has the socket.

**Test.** `it_also_waits_for_redirected_and_half_closed_connections_and_for_a_servers_stream`, written with the fix. The tester's three cases failed before.

**Cost.** Each look at the connections reads the host's whole table of tracked ones, if the node has an anycast address.
