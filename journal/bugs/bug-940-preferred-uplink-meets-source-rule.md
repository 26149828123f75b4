# An IPv6 socket that prefers the uplink meets a rule for its source

**Found by** the Claude model that fixed 856.

**How it showed.** A connected UDP socket with `IPV6_UNICAST_IF` and a fixed port leaves in the clear, if the operator has a rule for the uplink's address.

**Cause.** It is routed as a server's answer. When nftables has it routed again, the kernel forgets the option.

**Fix.** None. Refusing such ports in the rules would silence servers.

**Test.** `an_ipv6_call_from_a_servers_port_that_only_prefers_the_uplink_meets_no_rule_for_a_source` is expected to fail.

## Fixed since, while the uplink stays up

The socket got the uplink's address from its first lookup, which has no source. Each uplink now has a decoy: a default route to a router that does not exist, whose source is the overlay's address. nftables knows a call by that next hop, and refuses it. An answer is marked and routed again. An unconnected socket leaked in the same way, which the old test had not tried.

Two ways were dropped on paper. Routing every datagram again forgets the interface of those that a rule lets out. Sending all named lookups past the rules for a source would make every server that uses `IPV6_PKTINFO` depend on nftables.

**Test.** `naming_the_uplink_leads_no_call_past_the_exit`. A decoy goes with its interface, and a link without neighbours gets none, so `an_ipv6_call_that_prefers_an_uplink_which_has_been_down_meets_no_rule_for_a_source` is expected to fail. A socket that binds the uplink's address still meets the operator's rule for it.

**Cost.** An IPv6 UDP server that names the uplink and no address is silent while the firewall is flushed, as for IPv4. Its calls no longer leak then.
Without state the two are the same packet, so `an_ipv6_server_that_names_only_the_uplink_answers_while_the_firewall_is_flushed` is expected to fail.
