# Bug 960: a protected burst was lost whole after its egress had crashed in the pause

**Found by** a developer, a Claude model, while lengthening sessions for bug 882.

**How it showed.** The egress was back for 3 s, and all 40 packets of the next burst were dropped.

**Cause.** The ingress learned of a lost session only from the refusal of a packet.

**Fix.** A record has a new edition at each start. When the egress's changes, a session ends a second after its last packet, unless a report renews it.

**Tests.** `a_crash_of_the_egress_during_a_pause_costs_nothing_afterwards`, which failed before. It was not run on real daemons.

**Cost.** Any other change of that record also costs a pausing class one round trip of copies.
