# Bug 968: a second gateway reset a connection to a drained anycast node

**Found by** the tester of the fixes to packets and connections, a Claude model that had not written them. It was never released.

**How it showed.** A connection was at the address's first node, which was drained. Its LAN changed gateways, and it was reset.

**Cause.** Since [bug 914](bug-914-second-gateway-resets-anycast.md), a gateway guesses the node of new connections, which a drained one never is. The reset that would have corrected the guess went back by the other gateway.

**Fix.** While the first node is drained, it is the first guess.

**Test.** `a_connection_from_another_gateway_tries_the_first_node_while_that_is_drained`, which failed before.

**Cost.** A connection that began after the drain is then guessed wrongly, as in 0.4.0.

**What is left.** The same tester found that a node which starts without its state sends an idle connection to a nearer node that has appeared since. That hangs if the node's firewall sends no reset. The search of bug 914 now finds its node.
