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

**A fix for the rest was built.** It counts for each site the refused packets that are no loss, and names them below the table. It passed in virtual time, but was finished too late to be checked, and is not in the product. `after_an_hour_it_is_still_told` and `so_it_is_if_the_state_does_not_have_the_former_tenants` are expected to fail.
