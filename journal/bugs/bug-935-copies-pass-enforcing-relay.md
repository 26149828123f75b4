# Bug 935: copies passed the only relay that has the tenants

**Found by** the check of the fixes to packets and tunnels, by a Claude model that had not written them, on real daemons. 0.4.0 has it too.

**How it showed.** In the network of [917](bug-917-path-check-leads-round-tenants.md), with a protected class, 801 forbidden packets arrived in 20 s.

**Cause.** Only the escape from a dark path asked whether the new path had the old one's tenants. The copies' path did not, and nor did detours round an overload.

**Fix.** The ingress [learns the relay's tenants](bug-954-dark-relay-with-tenants.md), and keeps what they refuse on the vector. Until it knows the path and its tenants, it sends no copies.

**Tests.** `only_allowed_packets_get_copies_however_many_tenants_there_are_and_whoever_restarts`, which replaces the expected failure, `a_detour_round_an_overload_takes_only_allowed_flows` and `a_reload_of_the_relay_opens_and_closes_a_protected_flow`.

**What is left.** Copies go on for about 0.1 s and a round trip after a relay is the first to get other tenants. Stopping them sooner would interrupt all protection at every new policy. A detour can still pass a relay of 0.4.0.

**Cost.** Flows through a relay of 0.4.0 with tenants that neither end has get no copies.

**No fix exists for that moment.** Until news of the edit has crossed the path, the ingress is in the same state as if there had been none, and its copies and detours do not meet the relay. Only sending none while any relay might be edited would close it. Give the tenants to either end first, as a policy does.
`it_closes_that_flow_at_once` is expected to fail.
