# A dead branch's packets circled between a hub and its router

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** One ping came to the hub 32 times. The other side of the same rule hid a part of a served network behind a dead node's guard.

**Cause.** A lost prefix inside a served network was left to that network, whose router led it back.

**Fix.** Partly fixed. The hub's routes look the same whether the prefix really is behind the router or not, so the hub learns it: once that router has sent a packet for the prefix by way of the hub, the guard stays. That is saved. Without such a packet the router is tried, and what it sends back is led into the device and dropped, after one lap. A network that is reached by a wider route now counts as served.
The sender at first had to be inside the same summary, and may now be in any of the hub's networks.
A router at the far end of a tunnel, whose route has no gateway, was missed at first, and packets circled there as before.

**Why the lap stays.** The two cases of this bug differ only inside the router. In both the hub has a wider route to it. Repair demands that the router be given the packets in one, and loop freedom that it not be in the other. Nothing that the hub can read tells them apart.
A probe would say what the router did with one address at one moment. The router may have only a part of the prefix, or learn of it later, so a probe that came back could cut off a network that works, and one that did not would not keep the next packet from coming back. So no fix gives the router any packet and has none come twice. A probe was tried on real daemons, from a script on the hub: a datagram to the router from an address in the prefix, whose ICMP answer teaches the hub as any other packet does.

| router | without the probe | with it |
|---|---|---|
| sends all back | two visits | one |
| the same, and ignores the probe | two visits | two |
| has one address of the prefix, and sends the rest back | that address answers | it is dark for good |

So it trades a lap of a lost packet for a black hole, and still leaves the lap behind a firewall. It was not kept.
Learning from the first packet that comes back has the same flaw. What is left costs a packet that is lost anyway one lap on a LAN. An `unreachable` route for the branch on the hub or its router ends it.

**Test.** `a_router_is_known_to_send_packets_back_by_a_machine_in_any_of_the_hubs_networks`, `a_dead_branchs_packets_are_not_given_to_a_router_that_is_known_to_send_them_back`, `what_an_untried_router_sends_back_for_a_dead_branch_goes_no_further` and `what_a_router_behind_a_tunnel_sends_back_for_a_dead_branch_goes_no_further`. `a_dead_branchs_packet_comes_to_the_hub_only_once_whatever_its_router` is expected to fail.

**Cost.** A table and a rule for each such router's interface: see [bug 126](bug-126-dead-gateway-cuts-lan-from-lan.md). A prefix that really moves behind the router after its node has died may need `neap forget`.

The seeded test `nothing_leaks_or_circles_and_all_that_can_be_reached_is` later found that packets circled again for 0.2 s when the hub's routes into the device were flushed, with seeds 3 and 6. Each of those routes now has a guard behind it.
