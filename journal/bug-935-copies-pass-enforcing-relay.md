# Bug 935: copies pass the only relay that has the tenants (open)

**Found by** the check of the fixes to packets and tunnels, by a Claude model that had not written them, on real daemons. 0.4.0 has it too.

**How it showed.** In the network of [917](bug-917-path-check-leads-round-tenants.md), with a protected class, 801 forbidden packets arrived in 20 s.

**Cause, from reading.** Only the escape from a dark path asks whether the new path has the old one's tenants. The copies' path does not, and nor do detours round an overload.

**Not reached.** The relay should tell the ingress what it refuses, which would end [954](bug-954-dark-relay-with-tenants.md) too.

**Test, expected to fail.** `nor_do_the_copies_of_refused_packets_find_a_way_round`.
