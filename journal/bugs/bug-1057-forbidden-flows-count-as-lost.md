# Bug 1057: `neap sla` counted forbidden flows as the loss of their class

**Found by** the checker of the clients' record under random faults, run by Claude models that had not written the code. The fix of [bug 896](bug-896-sla-refused-network.md) caused it.

**How it showed.** Beside one flow across tenants, a class that lost nothing had a loss of up to 80%, and a gap as long as the run. The same campaign on 0.4.0 had no such line.

**Cause.** Every packet that the sender's tenants refused counted as lost, so that a slip in them would show.

**Fix.** A refused packet counts only if the tenants of the last hour allowed it, and the edit since has refused some flow that was in use. The state keeps the tenants and 64 flows, so a slip that comes with a restart counts too. A node with more flows takes every edit to have refused one.

| option, on paper | why not |
|---|---|
| Count no refusal | A slip would read as no loss again. |
| Count only pairs of addresses that had traffic | New clients of a network that is cut off would be left out. |
| Ask only the former tenants | For an hour after a fleet's first tenants, every scan would be a loss. |

**Tests.** `node/tests/node/sla/forbidden.rs`. Three of its four failed before.

**Cost.** Only the operator knows whether an edit was meant. So one that was meant counts for an hour, and a slip counts for no longer. `tenant_drops` and the history show it throughout. An edit that comes with the upgrade from 0.4.0, or with an empty disk, is not known to be one. What only a relay or the far end refuses is a loss, as in 0.4.0.

**The tester of this fix,** a Claude model, showed that a busy node counted all refusals after an edit and a restart, as the state had only the tenants' digest. That now takes tenants with over 2,048 entries.

**After that hour, or with an unknown edit, the refused packets were in no answer at all.** Counting them as lost for good would bring this bug back for every edit that was meant, and calling them unknown would do so in a fleet without a fault. So each refused packet that is no loss is now counted for its site, stored with its minute, and named below the table. `after_an_hour_it_is_told_as_forbidden` and `so_it_is_at_once_if_the_state_does_not_have_the_former_tenants` fail without the count. On real daemons an edit with the upgrade shows, and 0.4.0 still reads the files. It costs a byte for each site and minute.
