# Bug 1102: an exit stayed announced behind a kill switch

**Found by** reading, by the Claude model that fixed 1099, and then shown on real daemons.

**How it showed.** One rule led an exit's clients to a VPN's table, and the next refused them. The VPN's route went, and the exit stayed announced.

**Cause.** Until a packet is refused, every way counts, and among them was the host's own, which a proxy would take. An exit without rules for marks counts no packets, so that never ended.

**Fix.** The host's own way counts only if a probe is redirected, or if the lookups may miss the clients' way: no probe was seen, or a rule leads on only some public addresses or services. Without that exception, an exit with a list of allowed destinations would withdraw for good.

**Test.** `the_hosts_own_default_route_keeps_no_exit_whose_clients_may_not_take_it` failed before. `so_does_one_that_lets_out_only_some_destinations` guards the exception.

**Cost.** An exit that forwards nothing, and redirects only some destinations to a proxy, needs `announce_via_default`.
