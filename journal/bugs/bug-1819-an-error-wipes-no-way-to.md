# Bug 1819: Neap's own ICMP error cleared `no way to`

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** In a fleet with ranges, the mark of a network without a route went with the first packet that was sent there, and `NeapUndelivered` never fired.

**Cause.** The range led the packet back into the gateway's device. The daemon answered it with an error from the packet's destination, and the host forwarded that into the overlay. Any flow from the network counted as its answer.

**Fix.** The forwarding plane notes which flows carry ICMP errors, and those do not count as traffic from their source. So they are no evidence for a drain either. The error itself stays, as it is true and helps the sender.

**What lost.** A flag in the flow's label is set by its first packet, and errors share their flow with echo replies. The mark would have stayed for as long as a ping ran, even after the translation was mended.

**Test.** `so_does_one_inside_another_nodes_prefix`. The commit "Let a range only add protection" had already ended the case of the range, so the first test, with a range, passed without this fix. A hub's wider prefix still led the packets back in the same way.

**Cost.** Each packet from the host is checked for being an ICMP error. That was not measured.

## With a range

**Found by** a Claude model's check of gateways and drains on 0.5.0.

**How it showed.** The first lost packet cleared `no way to`, and `NeapUndelivered` never fired.

**Cause.** The range led the gateway's own network into its device, and the daemon's error passed for an answer from that network.

**Fix.** That of [bug 1705](bug-1705-gateway-locked-out.md): a range leaves such a network out.

**Test.** `range_laws::a_range_stops_what_it_must_and_changes_nothing_else` draws such hosts, and checks the route, though not the mark.

**Cost.** None.
