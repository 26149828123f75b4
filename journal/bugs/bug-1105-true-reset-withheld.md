# Bug 1105: a reset by the server's other gateway is withheld

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 does not have it.

**How it showed.** Two gateways announced a server's address, and it answered by the one that the sender did not use. Its client got none of eight resets.

**Cause.** The fix of [bug 914](bug-914-second-gateway-resets-anycast.md) took every reset by another node for the answer to another gateway's wrong guess.

**Fix.** Such resets pass once the client has sent by this gateway after the first of them. The tester's script then saw the reset after 0.21 s.

**Test.** `a_reset_by_the_servers_other_gateway_reaches_a_client_that_still_sends_by_this_one` failed before.

**Cost.** The client learns of the reset one retransmission or keepalive later than with 0.4.0.

## Two faults of that fix

**Found by** a new tester of the fixes, a Claude model, on real daemons. The first had also been suspected by reading.

- After one flap of a LAN's gateway, resets passed for good, so its next failover reset the connection. They now pass for 3 s, and only until the client acknowledges something new.
- A search withheld true resets for good, as it struck out only the node that they came by. A reset by a node that has been out for a second now counts against the one that is being tried.

**Tests.** `a_client_that_once_came_back_is_not_reset_when_it_goes_over_again`, the one after it, and `a_true_reset_ends_a_search_though_it_always_returns_by_one_node` failed before. A first fix with the 3 s alone failed the second.

**Cost.** 16 bytes for each connection. During a search, a true reset is about a second late for each node.

## A reset that is never repeated

**Found by** the same tester. A server that speaks first restarted during handshakes. Its clients had nothing to send again, and waited for ever.

**Fix.** A connection that was accepted by another node than it was called by has one server behind both, so all its resets pass. `the_only_reset_of_a_server_that_has_accepted_by_its_other_gateway_passes` failed before.

**Cost.** A look-up for each delivered SYN.

**The tester of that fix,** a Claude model, showed on real daemons that it also passed a third site's reset for a wrong guess. Only the accepting node's now pass. `that_lets_no_third_nodes_reset_pass` failed before.

**Left,** by the same tester. Any reset passes in the 3 s after the client is back, even one that was under way. The lead is to count only a retransmission or keepalive. `an_upload_outlasts_a_flap_of_its_gateway` is expected to fail.
