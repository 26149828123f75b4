# Bug 1102: an exit stayed announced behind a kill switch

**Found by** reading, by the Claude model that fixed 1099, and then shown on real daemons.

**How it showed.** One rule led an exit's clients to a VPN's table, and the next refused them. The VPN's route went, and the exit stayed announced.

**Cause.** Until a packet is refused, every way counts, and among them was the host's own, which a proxy would take. An exit without rules for marks counts no packets, so that never ended.

**A fix was tried and undone.** The host's own way counted only if a probe was redirected, or a rule led on only some addresses or services. A tester of the fixes, a Claude model, showed five working exits that then withdrew for good, as their lists of what is allowed lay in routes or in NAT. That is worse than this bug.

**Fix.** The exit saves the tables whose default routes its clients last took. While a rule still leads there and those routes are gone, the host's own way counts only if a probe is redirected. Those five exits never had such a route, or still have it, and stay.

**Test.** `the_hosts_own_default_route_keeps_no_exit_whose_clients_may_not_take_it` was an expected failure, and now has a restart too. The two behind it keep working exits announced.

**Cost.** An operator who replaces that default route by a list of allowed networks must run `neap reload`.

**Left.** A way that was never seen, or goes with its rule, looks like those five: `an_exit_behind_a_kill_switch_withdraws_if_the_vpn_takes_its_rule_along` is expected to fail.
