# A working exit withdrew before a rule that refuses the rest

**Found by** the tester of clients and connectors, a Claude model that had not written the code.

**How it showed.** Clients had no Internet if their way was a rule for TCP, a second bit of the mark, or a redirection to a proxy.

**Cause.** The exit asked the kernel about one model packet, which met none of those.

**Fix.** It also asks about HTTPS, and counts marks that meet two rules. A lookup knows nothing of translation, so the proxy stays open. Trusting the host's own route there would keep an exit with a dead VPN announced.

**Test.** `an_exit_that_lets_out_only_tcp_stays` and the two behind it, of which the last is expected to fail.

**Since then** the exit [asks its firewall with probes](../an-exits-way-out.md). A probe that is translated stands for a proxy, and `so_does_one_that_redirects_its_clients_to_a_proxy` passes.
