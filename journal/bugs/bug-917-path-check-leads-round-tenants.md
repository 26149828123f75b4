# The check of paths led forbidden packets round the relay that refused them

**Found by** the check of clients and connectors, by a Claude model that had not written the code.

**How it showed.** Only the relay had the tenants. After 6 s the ingress took a standby relay, and some 700 packets crossed.

**Cause.** A relay's refusals look like a dark path.

**Fix.** A way out of a dark path must meet every set of tenants that the dark path meets. Having the relay report refusals would be exact, but needs a new message that 0.4.0 would not send.

**Test.** `refused_packets_find_no_way_round_the_only_node_that_has_the_tenants`.

**Cost.** While a relay has tenants that the best other path lacks, flows do not leave its path even if that is truly dark. That became [bug 954](bug-954-dark-relay-with-tenants.md), and this rule now holds only while a relay has not told its tenants.

**The check of this fix,** by a Claude model that had not written it, found that the fix of bug 906 moved the refused flow's prefix to a second gateway, and some 760 packets crossed. A dark path now counts against its gateway only if no relay on it has tenants that the ingress lacks. The test is `refused_packets_do_not_move_to_a_gateway_that_lacks_the_tenants`.
