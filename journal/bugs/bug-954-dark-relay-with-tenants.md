# A dark path was not left if its relay had tenants that the other path lacked

**Found by** the check of [bug 917's fix](bug-917-path-check-leads-round-tenants.md), by a Claude model that had not written the code. That fix caused it.

**How it showed.** A flow in no tenant lost 495 of 495 packets beside a sound path. 0.4.0 moves it.

**Cause.** The ingress could not tell a relay's refusals from a fault, so it took all loss there for refusals.

**Fix.** While any node's tenants differ from its own, an ingress traces the vector to each destination in use, and fetches the tenants of the relays on it. It drops what those refuse, so all loss on the path is a fault. This also ends [935](bug-935-copies-pass-enforcing-relay.md).

| option, on paper | why not |
|---|---|
| The relay reports each refusal | The first copies of every flow are out before the report is back, and again whenever it expires. |
| The relay sends a blank packet on, for the egress to count | It does nothing for copies and detours. |
| Heed the tenants of every node, without traces | One outdated node anywhere would cost newly allowed flows their repair. |

**Wrong guesses.** The refused packets were first still sent along the vector, so that the relay would decide and count. A failing test of an overload was misread as loss, and blamed on that load, so the ingress came to drop them. The failure was really a leak: the detour came before the tenants, which had to cross the full tunnel. A new destination's packets now keep to the vector until those are known, for at most 6 s.

**Tests.** `allowed_flows_leave_a_dark_path_whose_relay_has_tenants_and_refused_ones_do_not`, which replaces the expected failure, and `refusals_move_no_allowed_flow_off_the_relay`.

**Cost.** One more atomic load for each entering packet, and a new errand. While tenants differ, a node sends a trace a second for each destination in use, up to 160, and checks packets against each set on their path without a cache. The relay's counters miss what the ingress drops. Refused traffic resumes up to a second after its route has left the relay. Beside a relay of 0.4.0, which does not tell its tenants, the rule of 917 and this bug remain.

Since [bug 1059](bug-1059-relay-counts-no-refusals.md) the refused packets go to the relay again.
