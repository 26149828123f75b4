# Bug 1141: an exit's probes left the host

**Found by** the tester of the exits' fixes, a Claude model that had not written them, on real daemons. 0.4.0 sends none.

**How it showed.** With `ip ttl set 64` in `prerouting`, the probes went to the Internet, and a dead exit stayed announced.

**Cause.** They were known by their hop limit of 1 and their sequence number.

**Fix.** Any call with that first sequence number is a probe.

**Test.** `no_probe_leaves_an_exit_whose_firewall_sets_the_hop_limit`.

**Cost.** One true call in four billion is dropped. While Neap's table is missing, such a firewall still lets the probes out.
