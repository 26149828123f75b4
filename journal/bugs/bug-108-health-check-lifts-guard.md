# A service that was down everywhere had its traffic sent in the clear

**Found by** a tester of the host, a Claude model, on 0d14617.

**How it showed.** The manual's health check took the address out of `announce_table` on both nodes, and the client dropped its guard.

**Cause.** Any deleted route counted as the operator's word that the prefix had left the overlay.

**Fix.** Only a `boot` or `static` route counts so, and not one to an address of the host's own. What a health check or a routing daemon takes away stays guarded.

**Test.** `what_a_health_check_or_a_routing_daemon_takes_out_of_the_table_stays_guarded`, on real daemons. It fails on 0d14617.

**Cost.** A prefix that is retired that way is refused for a day, or until `neap forget`.

This keeps a gateway's mark of a lost network up far more often, and so made bug 38 worse, as a tester of the fix showed. It needs that bug's fix. When over 1,024 are lost, single addresses are dropped first.
The same tester showed that the receivers then kept the 1,024 lowest prefixes, so a LAN that failed after much churn had no guard. They now drop single addresses first too: `addresses_that_come_and_go_by_the_thousand_leave_room_for_the_guard_of_a_lan`.

**Later.** [A guard goes only on its owner's word](../guards-owners-word.md) replaces this.
