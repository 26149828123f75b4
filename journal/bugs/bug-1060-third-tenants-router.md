# Bug 1060: path MTU discovery failed behind a third tenant's router

**Found by** the model that fixed [bug 655](bug-655-a-gateways-own-errors.md), by reading.

**Cause.** Nothing told such a router from that tenant's other machines, so its errors were refused.

**Fix.** The router has seen the packet, and the others have not. The gateway keeps a keyed fingerprint of each flow's last large packet: its addresses, its ports, and TCP's sequence number or else 16 bytes of payload. A "too big" that quotes it passes as the gateway's own, with the rest of its quote blanked so that it carries no message.

The flow alone would not do, as many have ports that anybody knows. A record of every packet would be overwritten within milliseconds.

**Test.** `a_router_in_a_third_tenant_tells_the_mtu_only_for_a_packet_that_it_has_seen_and_tells_no_more`, which failed before.

**Cost.** 1 MiB on a node with tenants, and one or two hashes for each tenant's packet that it delivers. That was not timed. TCP may need one retransmission. A third tenant behind the same gateway can lower the MTU of a flow whose ports and payload it can guess.

**Left.** That router's other errors are refused, so `traceroute` omits it. So is its "too big" for UDP if it quotes only 8 bytes.
