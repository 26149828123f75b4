# Bug 266: behind firewalld's IPv6 reverse-path filter, a peer that moved into a served network was never reached

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 183.

**How it showed.** The peer answered each call, and the filter dropped the answers.

**Cause.** That filter's lookup has no mark and no ports, so it found the overlay's route.

**Fix.** UDP from the host's IPv6 addresses outside the overlay looks in the bypass's table too. The source is all that tells that lookup apart.
A tester of the fix, a Claude model, showed that UDP from an announced LAN address then left in the clear. Announced addresses are now left out: `udp_from_an_announced_address_stays_in_the_overlay_while_a_peer_is_called_outside_it`. So a host whose tunnel has such an address as its own still drops the answers, and `an_ipv6_reverse_path_filter_passes_a_moved_peers_answers_to_an_announced_address` is expected to fail.

**Test.** `a_peer_that_moves_into_a_served_ipv6_network_is_called_past_the_operators_table` now has that filter, and failed before. The tester's script passes.

**Cost.** A rule for each such address, and the address labels, while such a peer is lost. UDP from a socket that is bound to one of them, for that peer's address, takes the host's own route meanwhile.

A later tester showed that an exit which announces `::/0` announces every address that it has, and so gets no such rule. That stays, since the rule would take its datagrams for the overlay out in the clear.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
