# Bug 1105: a reset by the server's other gateway is withheld

**Found by** the tester of clients and connectors, a Claude model that had not written the code, on real daemons. 0.4.0 does not have it.

**How it showed.** Two gateways announced a server's address, and it answered by the one that the sender did not use. Its client got none of eight resets.

**Cause.** The fix of [bug 914](bug-914-second-gateway-resets-anycast.md) took every reset by another node for the answer to another gateway's wrong guess.

**Fix.** Such resets pass once the client has sent by this gateway after the first of them. The tester's script then saw the reset after 0.21 s.

**Test.** `a_reset_by_the_servers_other_gateway_reaches_a_client_that_still_sends_by_this_one` failed before.

**Cost.** The client learns of the reset one retransmission or keepalive later than with 0.4.0.
