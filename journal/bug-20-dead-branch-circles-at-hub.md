# A dead branch's packets circled between a hub and its router

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** One ping came to the hub 32 times. The other side of the same rule hid a part of a served network behind a dead node's guard.

**Cause.** A lost prefix inside a served network was left to that network, whose router led it back.

**Fix.** Partly fixed. The hub's routes look the same whether the prefix really is behind the router or not, so the hub learns it: once a machine behind it has sent a packet for the prefix by way of the hub, the guard stays. That is saved. Without such a packet the router is tried, and what it sends back is led into the device and dropped, after one lap. A network that is reached by a wider route now counts as served.

A probe of the router was considered and not built: IPv4 drops a packet that returns with the host's own address, so silence says nothing. Always keeping the guard would have broken repair for a network with two gateways.

**Test.** `a_dead_branchs_packets_are_not_given_to_a_router_that_is_known_to_send_them_back` and `what_an_untried_router_sends_back_for_a_dead_branch_goes_no_further`. `a_dead_branchs_packet_comes_to_the_hub_only_once_whatever_its_router` is expected to fail.

**Cost.** Table 6329, and a rule for each such router's interface. A prefix that really moves behind the router after its node has died may need `neap forget`.

The seeded test `nothing_leaks_or_circles_and_all_that_can_be_reached_is` later found that packets circled again for 0.2 s when the hub's routes into the device were flushed, with seeds 3 and 6.
Table 6329 now leads a network's halves into the device, and has the network itself as `unreachable` behind them. A single address has no such guard.
