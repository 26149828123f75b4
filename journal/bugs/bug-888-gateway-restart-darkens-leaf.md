# Bug 888: a leaf was dark for 2.5 s after its gateway's restart

**Found by** the independent check `record` of 0c5338a0, made by a model that had not written the code.

**How it showed.** The site's gateways met only through a third relay, and the leaf had one of them.

**Cause.** The new daemon did not know that the group was open, and took 2 s to find it divided again.

**Fix.** The memento names the open groups, in a message that 0.4.0 passes over.

**Tests.** `a_group_that_was_open_is_still_open_after_its_gateways_restart`, which failed before. The script's outage is about 0.3 s, as without leaves. `a_gateways_restart_costs_nothing_of_a_leaf_that_has_lost_its_tunnel_to_it` was expected to fail in one round of ten, and then lost nothing in 600 on four seeds. That this fix ended it was not traced.

**Cost.** A restart keeps a group open for 150 s more. After a crash there is no memento, and the 2 s remain.
