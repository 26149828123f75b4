# An IPv6 socket that prefers the uplink meets a rule for its source

**Found by** the Claude model that fixed 856.

**How it showed.** A connected UDP socket with `IPV6_UNICAST_IF` and a fixed port leaves in the clear, if the operator has a rule for the uplink's address.

**Cause.** It is routed as a server's answer. When nftables has it routed again, the kernel forgets the option.

**Fix.** None. Refusing such ports in the rules would silence servers.

**Test.** `an_ipv6_call_from_a_servers_port_that_only_prefers_the_uplink_meets_no_rule_for_a_source` is expected to fail.
