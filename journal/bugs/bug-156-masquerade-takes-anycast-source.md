# Masqueraded IPv6 took an anycast address as its source

**Found by** a tester of the host, a Claude model that had not written the code.

**How it showed.** A container on an anycast node never connected, as the answers went to another node.

**Cause.** Only the routes' source avoided shared addresses, and masquerading ignores that.

**Fix.** A shared IPv6 address is marked as deprecated while the node has another.

**Test.** `masquerading_does_not_choose_an_address_that_another_node_has_too`, which failed before.

**Cost.** The mark lapses for a moment at each start. IPv4 has no such mark, and masquerades as the first of `addresses`.
