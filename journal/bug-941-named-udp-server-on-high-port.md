# An IPv6 UDP server that names the uplink is silent on a high port

**Found by** the tester of this round's fixes of the seal, a Claude model that had not written them.

**How it showed.** Port 50051 answered no caller from outside. 0.4.0 answered.

**Cause.** It came with the fix of 856. The rules take a port in `ip_local_port_range` for a call's, and nftables never sees what they refuse.

**Fix.** Mended for TCP. For UDP the same change would widen [940](bug-940-preferred-uplink-meets-source-rule.md) to every resolver, so it stays.

**Test.** `an_ipv6_server_that_names_the_uplink_answers_on_a_port_that_the_kernel_might_choose` is expected to fail.
