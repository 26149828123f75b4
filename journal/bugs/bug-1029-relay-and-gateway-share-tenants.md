# Refused packets moved to a standby if the relay and the gateway shared their tenants

The fix of [bug 954](bug-954-dark-relay-with-tenants.md) caused this.

**Found by** the tester of that fix, a Claude model that had not written it, on real daemons.

**How it showed.** 19,000 forbidden packets reached a standby gateway without tenants.

**Cause.** The ingress did not fetch tenants that the destination has too, yet told the core that it foresaw all refusals.

**Fix.** It fetches those too, and tells the core only once it has them.

**Test.** `refused_packets_do_not_move_to_a_gateway_that_lacks_the_tenants` has this case, and failed before.

**Cost.** More senders ask a relay for its tenants.
