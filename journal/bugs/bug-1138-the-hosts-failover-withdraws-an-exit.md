# Bug 1138: the host's own failover withdrew a working exit

**Found by** the tester of the exits' fixes, a Claude model that had not written them, on real daemons. It came with the fix of [1102](bug-1102-exit-stays-behind-kill-switch.md).

**How it showed.** An exit got its list of allowed networks after its start. When the host's own uplink later failed over to another table, it withdrew for good.

**Cause.** It still held the main table for its clients' last way.

**Fix.** The main table is never noted. Forgetting any table that has a default route which the clients do not take was dropped on paper, as a look just after that route's loss would see the same.

**Test.** `so_it_does_when_the_hosts_own_uplink_fails_over`.

**Cost.** An exit whose clients may take only the main table stays announced while the host has another, as in 0.4.0.
