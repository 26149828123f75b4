# With a table of one's own and an exit, a peer without an endpoint could never connect

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** The answers to its handshakes went into the overlay.

**Cause.** Only known endpoints had holes in the exit's route, and a caller is known only after its handshake.

**Fix.** A rule just before the operator's has marked datagrams jump over it, to the next rule. So the operator's rules for two providers still apply. The rule that stands in for a deleted one passes them by too.

**Test.** `the_tunnels_pass_an_exit_in_the_operators_table_to_any_address_and_by_the_operators_other_rules`, on real daemons. It fails on 0d14617.

**Cost.** One rule, and one for each outside IPv4 address. The mark's jump also caused [bug 130](bug-130-published-port-leaks.md).

**A strict reverse-path filter** still dropped such a caller, as a tester of the fix showed. Its lookup has no mark, but it has the ports. So UDP from the host's `listen_port` jumps too, and the host's other traffic stays with the operator's rule. A first version said `iif lo` in place of the addresses, and did nothing: the kernel reads a packet's ports only if some rule that is not for `lo` needs them.
`a_reverse_lookup_passes_an_exit_in_the_operators_table` failed before. It now sends a real datagram through the filter. It used to ask for a lookup without ports, which would have needed all traffic from that address to pass the exit.
