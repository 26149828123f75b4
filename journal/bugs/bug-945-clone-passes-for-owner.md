# A clone of a gateway passed for it

**Found by** reading, by the model that wrote [the guards' owners](../guards-owners-word.md).

**How it showed.** A copy of a gateway's disk without its network lifted that network's guard.

**Cause.** The token is in the state file.

**Fix.** Partly fixed. The token changes with `/etc/machine-id`. A copy with that id too, a node without `state_dir` and a restored older state are as before.

**Test.** `a_copy_of_a_gateways_disk_on_another_machine_lifts_none_of_its_guards`. `nor_does_one_that_has_the_machines_id_too` is expected to fail.

**Cost.** A network that is removed in the restart that changes the id needs `neap forget`.
