# A restart that changed `table` leaked and lost packets

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** Up to 65 datagrams left in the clear, and programs got errors.

**Cause.** The old table's routes were deleted first, and not adopted.

**Fix.** They are adopted, made in the new table before the rules change, and deleted last. A change of `device` deleted the old device with its routes, so programs got errors until each node was heard. The new daemon now renames it.

**Test.** `a_restart_into_another_table_leaves_no_gap` and `a_restart_onto_another_device_refuses_nothing`. Both failed before.

**Cost.** None. Linux before 6.2 cannot rename a device that is up, so there, or if the new name is taken, the gap remains.
