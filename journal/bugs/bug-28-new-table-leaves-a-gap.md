# A restart that changed `table` leaked and lost packets

**Found by** the check of the host, gateways, exits and anycast at 0d14617, by a model that had not written the code.

**How it showed.** Up to 65 datagrams left in the clear, and programs got errors.

**Cause.** The old table's routes were deleted first, and not adopted.

**Fix.** They are adopted, made in the new table before the rules change, and deleted last. A change of `device` deleted the old device with its routes, so programs got errors until each node was heard. The new daemon now renames it.

**Test.** `a_restart_into_another_table_leaves_no_gap` and `a_restart_onto_another_device_refuses_nothing`. Both failed before.

Linux before 6.2 cannot rename a device that is up, and none can if the new name is taken. There the routes now move to the new device before the old one is deleted, so programs get no errors. `a_restart_onto_a_device_that_is_made_anew_refuses_nothing` failed before.

The packets that waited in the old device are read out between those two steps. `a_restart_onto_a_device_that_is_made_anew_loses_nothing` failed before.

**Cost.** None. The second way is tested with a name that is taken, and was not run on an old kernel.
