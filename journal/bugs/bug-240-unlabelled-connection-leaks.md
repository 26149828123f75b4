# Bug 240: a connection that came by the exit while our nftables table was missing leaked later

**Found** by a tester of the host, a Claude model that had not written the code, on real daemons. The fix of bug 35 caused it, and that of bug 216 had left it.

**How it showed.** After a firewall's reload or an upgrade from 0d14617, such a connection hung, and the server's data left by the uplink.

**Cause.** A conntrack entry that is made while no rule uses labels has no room for one. Having no label passed for having come from outside.

**Fix.** Callers from outside get a label too. At an address that the node announces, only their answers are marked. No other address can be called by the overlay, so those need no label.

**Test.** `a_connection_that_came_by_the_exit_before_the_answers_were_marked_is_still_answered_by_it`, which failed before. The tester's script passes, with a reload and with an upgrade.

**Cost.** The label 79. A caller from the Internet, straight to an announced address, whose connection began while the table was missing, is answered by the exit, as in 0d14617. Nothing in its entry tells it from the other kind, and a leak is worse. `a_caller_from_outside_of_an_announced_address_is_answered_if_it_began_before_the_marks` is expected to fail.

**Mended since** by [steering by marks](../steering-by-marks.md). Nothing above is expected to fail any more.
