# A node with a new id booted without its guards and its drain

**Found by** the check of the operator's tools, by a Claude model that had not written the code.

**How it showed.** `neap guard` set nothing, and a lost node's network leaked even with the daemon running.

**Cause.** The node took its own state for that of a clone's original. Its stored policy was lost in the same way.

**Fix.** A node that has no state or policy under its id begins with the newest that the directory has. Guards hold for a clone too. Drains and all else are kept only if the name or the key is the same.

**Test.** `a_node_with_a_new_id_keeps_its_guards_its_policy_and_its_drain`.

**Cost.** The state has the public key. A node without one that changes both name and id still loses its drain.

**The check of this fix,** by a Claude model that had not written it, returned a node to its former id, and it booted from the outdated files. A renumbered node now goes on in the same state file, and every stored policy in the directory is a candidate at the start. Choosing the newest state by its time was dropped, as a restore can reorder those. The test is `a_node_that_returns_to_a_former_id_keeps_what_it_has_learned_since`.
