# A next-hop object in two tables had bound calls refused

**Found by** reading, by the model that wrote [the gate](../sealing-exits.md).

**How it showed.** A first test of it: after one marked ping by another table, a ping from the uplink's address was dropped.

**Cause.** The kernel caches one realm for the object, and the other table's lookup came before the gate.

**Fix.** If several tables have default routes with such objects, the gate stands before all their rules.

**Test.** `a_bound_call_passes_although_another_table_shares_the_main_tables_next_hop`.

**Cost.** A change of those rules needs a running daemon.
