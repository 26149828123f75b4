# A revoked node returned by a tunnel that the same edit had deleted

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** The stolen host changed its id, and reached the fleet by a neighbour that had not been reloaded.

**Cause.** The interfaces to close came from the present inventory. So did the keys, which had the same hole.

**Fix.** With a policy, the ids file records every key and interface that has led to each node, and a revocation closes them all. What it lacks is read from the files in `--out`.

**Not chosen.** A list of tunnels in the policy would outlast the loss of both files. But 0.4.0 refuses new keys there, and every new tunnel would need a new policy.

**If both files are lost** in the edit that deletes a key, `neap fleet` writes no policy until that key is in `revoked_keys`. The test is `no_revocation_is_written_if_the_nodes_key_was_lost_with_the_files`.

For `interface` tunnels it then guessed the usual name. That missed a fleet's only unusual name, and one neighbour's surviving file passed for a record of all tunnels. The guess is gone. If the ids file and any possible neighbour's file are missing, no policy is written until the inventory has the node with its tunnels. `no_revocation_is_written_if_the_nodes_tunnels_were_lost_with_the_files` and `nor_if_the_fleets_only_unusual_name_was_among_them` failed before. Such a revocation costs one more edit, even where the guess would have been right.

**Test.** `a_revoked_node_stays_out_though_the_same_edit_removes_its_tunnels`, `a_revocation_closes_the_nodes_former_tunnels_and_no_others`.

**Cost.** The ids file grows with the tunnels. `revoked_ids` now also revokes that node's keys, and [no other node may keep them](bug-1116-revoked-id-leaves-key-valid.md).
