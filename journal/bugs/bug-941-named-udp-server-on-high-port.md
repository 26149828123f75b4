# An IPv6 UDP server that names the uplink is silent on a high port

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** Port 50051 answered no caller from outside. 0.4.0 answered.

**Cause.** It came with the fix of 856. The rules take a port in `ip_local_port_range` for a call's, and nftables never sees what they refuse.

**Fix.** Mended for TCP. For UDP the same change would widen [940](bug-940-preferred-uplink-meets-source-rule.md) to every resolver, so it stays.

**Test.** `an_ipv6_server_that_names_the_uplink_answers_on_a_port_that_the_kernel_might_choose` is expected to fail.

## Fixed since, while the uplink stays up

Such a lookup now ends at the [decoy](bug-940-preferred-uplink-meets-source-rule.md), so nftables sees the answer. Without nftables the packet goes nowhere. Sparing all ports would have leaked there.

**Test.** `they_answer_on_a_port_that_the_kernel_might_choose`. From a boot or a loss of the link until a daemon runs there is no decoy: `an_ipv6_server_on_such_a_port_answers_by_an_uplink_that_has_been_down` is expected to fail.

## Without a decoy

On a host with no IPv6 rule of the operator's, a lookup that names the uplink and finds no decoy now takes the main table from any port, and nftables has every call over UDP routed again. There no rule for a source can let such a call out. That test passes, and counts leaks too. `so_does_one_beside_a_rule_of_the_operators` is expected to fail.

**Cost.** One more lookup for each IPv6 datagram that takes a route of the host's own. While both the decoy and the firewall are gone, only the screen holds such a call back.
