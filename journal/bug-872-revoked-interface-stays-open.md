# A revoked node returned by a tunnel that the same edit had deleted

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** The stolen host changed its id, and reached the fleet by a neighbour that had not been reloaded.

**Cause.** The interfaces to close came from the present inventory. So did the keys, which had the same hole.

**Fix.** With a policy, the ids file records every key and interface that has led to each node, and a revocation closes them all. What it lacks is read from the files in `--out`. Without either, the interface's usual name is closed on every node that has interfaces.

**Not chosen.** A list of tunnels in the policy would outlast the loss of both files. But 0.4.0 refuses new keys there, and every new tunnel would need a new policy.

**If both files are lost** in the edit that deletes a key, `neap fleet` writes no policy until that key is in `revoked_keys`. The test is `no_revocation_is_written_if_the_nodes_key_was_lost_with_the_files`. For a node that had `interface` tunnels it guesses only in a fleet that has no keys and no unusual names, and otherwise asks for the node's tunnels. The test is `no_tunnel_is_guessed_at_in_a_fleet_that_has_unusual_names`. A fleet's only unusual name, or one beside a neighbour's file that survived, still stays open until the roll-out. Refusing those too would hold up every such revocation.

**Test.** `a_revoked_node_stays_out_though_the_same_edit_removes_its_tunnels`, `a_revocation_closes_the_nodes_former_tunnels_and_no_others`.

**Cost.** The ids file grows with the tunnels. `revoked_ids` now also revokes that node's keys, unless another node has them.

**A fix for the rest was built.** It guesses at no tunnel, and writes no policy until the inventory lists them. It passed in virtual time, but was finished too late to be checked, and is not in the product.
