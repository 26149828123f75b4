# With a table of one's own and an exit, a peer without an endpoint could never connect

**Found by** this round's tester of the host, a Claude model, on 0d14617.

**How it showed.** The answers to its handshakes went into the overlay.

**Cause.** Only known endpoints had holes in the exit's route, and a caller is known only after its handshake.

**Fix.** A rule just before the operator's has marked datagrams jump over it, to the next rule. So the operator's rules for two providers still apply. The rule that stands in for a deleted one passes them by too.

**Test.** `the_tunnels_pass_an_exit_in_the_operators_table_to_any_address_and_by_the_operators_other_rules`, on real daemons. It fails on 0d14617.

**Cost.** One rule. A strict reverse-path filter still drops such a caller, as the operator's rule decides that lookup.

**Still open.** That case of the filter, which a tester of the fix showed: `a_reverse_lookup_passes_an_exit_in_the_operators_table` is expected to fail. Passing it would take the host's own addresses past the operator's rule, which the manual leaves to the operator.
