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

**A wrong guess.** The refused packets were first still sent along the vector, so that the relay would decide and count. Allowed flows then went on losing packets on a full tunnel, and that load, which admission did not see, got the blame. A control without tenants later lost as much on some seeds. Dropping at the ingress stayed, as it is simpler.

**Tests.** `allowed_flows_leave_a_dark_path_whose_relay_has_tenants_and_refused_ones_do_not`, which replaces the expected failure, and `refusals_move_no_allowed_flow_off_the_relay`.

**Cost.** One more atomic load for each entering packet, and a new errand. While tenants differ, a node sends a trace a second for each destination in use, up to 160, and checks packets against each set on their path without a cache. The relay's counters miss what the ingress drops. Refused traffic resumes up to a second after its route has left the relay. Beside a relay of 0.4.0, which does not tell its tenants, the rule of 917 and this bug remain.
