# IPv6 passed a guard by a second lookup

**Found by** the check of the host, gateways and exits at 0d14617, by a model that had not written the code.

**How it showed.** With the exit or the daemon down, a socket that bound to `[::]` first connected in the clear. So did any program on a host with an IPv6 rule for its provider's address.

**Cause.** When a lookup without a source fails, the kernel picks a source from any interface and looks again. It picked the uplink's, for which a rule leads elsewhere.

**Fix.** Address labels. After a failed lookup the kernel labels the destination without an interface, and otherwise by the interface that it found. So each other interface gets labels of its own for `::/0` and `fc00::/7`, and the device's addresses get the label of global destinations. Only the choice after a failed lookup changes. The labels are there only while an IPv6 rule looks at the source.

**Test.** `each_kind_of_traffic_goes_as_listed_with_the_exit_up_or_lost_and_with_the_daemon_dead`, and `a_rule_for_a_providers_address_does_not_pass_a_guard_by_and_the_labels_go_with_it`, on real daemons. They fail on 0d14617. The second fails there at its wait for the labels; the case's own script shows the leak.

**Cost.** Three labels for each interface, which outlive the daemon, so the clean-up has one more line.

**A host with no IPv6 address in `addresses`** had no source for the labels to prefer. It now gets a decoy, 2001:10::78 on `lo`, with the label that a failed lookup asks for. A decoy had been set aside, as it would be chosen for real traffic too. But the kernel prefers an address of the outgoing interface, then one with the destination's label, and then passes over one in the ORCHID range, so this one is chosen only after a failed lookup.
`a_client_without_an_ipv6_address_refuses_a_socket_that_binds_first` failed before. `without_an_ipv6_address_in_the_overlay_a_source_rule_passes_no_guard_and_sources_stay_as_they_were` checks an operator's rule, and that real traffic keeps its sources.
The decoy outlives the daemon, so the clean-up has one more line. By the kernel's rules it would also be chosen on a host whose other addresses are all deprecated.
By the kernel's rules, the nearest address still wins for a destination with a label of its own, such as 6to4 or `fc00::/8`. That was not run.

**A first version broke other traffic.** To keep the list short it left out the peers' unnumbered tunnels, so another daemon's traffic on them got the overlay's source. A tester of the fix, a Claude model, found that. Every interface now has the labels, and the second test checks it.
It also left a rule for a unique local source able to pass the guard of a unique local prefix, as the same tester showed. `fd00::/8` without an interface now has the overlay's label too.
