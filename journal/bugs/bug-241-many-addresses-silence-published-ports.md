# Bug 241: on an exit's client with 70 addresses, no published port answered

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. It was a rest of bug 35.

**How it showed.** The log said that the nftables table could not be written, as the message was too long.

**Cause.** The table is written in one datagram, and had up to four long rules for each address.

**Fix.** The conditions stand once, and jump to a chain with one short rule for each address. A larger buffer was set aside, as a daemon in a user namespace cannot have one.

**Test.** `a_published_port_answers_on_a_host_with_many_addresses_that_it_announces`, with 245 of the longest kind of rule. It failed before. The tester's script passes with 240 addresses.

**Cost.** None.
