# A reload that removed one address gave errors to programs that used another

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** With two addresses in one network, removing the first made sends from the second fail for some milliseconds.

**Cause.** The kernel deletes the secondary addresses with the primary, and the device's IPv4 routes with the last.

**Fix.** The daemon sets `promote_secondaries` on its device.

**Test.** `a_reload_that_removes_one_address_leaves_the_other_in_its_network_alone`, on real daemons. It fails on 0d14617.

**Cost.** None. Changing only the length of an IPv6 address still deletes and adds it, and loses packets meanwhile.
