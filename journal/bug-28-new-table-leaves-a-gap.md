# A restart that changed `table` leaked and lost packets

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** Up to 65 datagrams left in the clear, and programs got errors.

**Cause.** The old table's routes were deleted first, and not adopted.

**Fix.** They are adopted, made in the new table before the rules change, and deleted last. A change of `device` is still open, and was not attempted: the old device goes with its routes, so programs get errors until each node is heard.

**Test.** `a_restart_into_another_table_leaves_no_gap`. `a_restart_onto_another_device_refuses_nothing` is expected to fail.

**Cost.** None.
