# A sender in no tenant could forge ICMP errors about a tenant's packets

**Found by** reading, by the model that wrote [the tenants](../tenants.md).

**How it showed.** Any machine behind any node could send a tenant an error about any of its connections.

**Cause.** An error went by its quote alone, since its source may be any router.

**Fix.** Partly fixed. Unless its sender may reach the tenant anyway, the ingress passes it only if the quoted destination lies behind that node, or the node sent it.

**What is left.** A forger behind the gateway of the quoted destination. Its packet has the same bytes as a true router's. Only a record of each delivered packet could tell them apart, and the packet may have come by the LAN's other gateway.

**The tester of this fix,** a Claude model, got past it with the source 192.0.0.8. That now counts as the node's own only if the node has no IPv4 address, as only then does it use it.

**Tests.** `a_sender_in_no_tenant_cannot_make_up_an_error_about_a_tenants_packet` and `a_router_in_no_tenant_sends_errors_only_about_networks_behind_its_gateway` failed before. 

**Cost.** With tenants, one more look at each entering packet's protocol. A router's error is refused if it leaves by a gateway that does not announce the quoted destination.

**A network's sole gateway now asks whether it has delivered the quoted flow,** by [the record of bug 1060](bug-1060-third-tenants-router.md). So does any node for an error from its own IPv6 address, which a machine behind it can forge. `nor_about_a_flow_that_was_never_sent_even_if_it_poses_as_the_gateway` failed before.

**No gateway can do more** for a network that has several, or for an exit. The packet may have left by another, and then a true error finds it in just the state that a forged one does. Refusing both would end path MTU discovery. `none_passes_about_a_packet_that_neither_gateway_has_had` is expected to fail. A forger who knows a running flow's ports still passes too.
