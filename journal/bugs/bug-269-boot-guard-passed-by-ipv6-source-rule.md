# Bug 269: from a boot until the daemon starts, a rule for an IPv6 source passes the guards

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It is bugs 23 and 25 together, and 0d14617 leaks there too.

**How it shows.** With `ip -6 rule add from ADDRESS lookup 100`, 12 of 12 packets for another node left by the uplink before the daemon's start.

**Cause.** `neap guard` sets the address labels and the decoy only if such a rule is there already, and before the network is up it is not.

**Still open, and no fix was built.** Setting them at every boot would put the decoy on hosts that have no address yet. Interfaces that come later have no labels, and no daemon is there to deprecate it (bug 180), so it could become the source of all IPv6 and lock a host out. `a_rule_for_an_ipv6_source_that_comes_after_the_boots_guards_does_not_pass_them` is expected to fail.

**Closed since** by [the seal](../seal.md).
