# Bug 1102: an exit stayed announced behind a kill switch (open)

**Found by** reading, by the Claude model that fixed 1099, and then shown on real daemons.

**How it showed.** One rule led an exit's clients to a VPN's table, and the next refused them. The VPN's route went, and the exit stayed announced.

**Cause.** Until a packet is refused, every way counts, and among them was the host's own, which a proxy would take. An exit without rules for marks counts no packets, so that never ended.

**A fix was tried and undone.** The host's own way counted only if a probe was redirected, or a rule led on only some addresses or services. A tester of the fixes, a Claude model, showed five working exits that then withdrew for good, as their lists of what is allowed lay in routes or in NAT. That is worse than this bug. Counting the packets that really leave is untried.

**Test.** `the_hosts_own_default_route_keeps_no_exit_whose_clients_may_not_take_it` is expected to fail.
