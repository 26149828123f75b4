# Bug 1118: without the ids file, a revocation hit another node

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** The ids file and the generated files were lost, and the policy was restored from a node. A retired node had left a hole in the ids. `neap fleet` numbered the nodes afresh, so the revocation cut off a sound node, and the stolen one's id stayed valid.

**Cause.** Only the nodes' files in `--out` were compared with the new ids, though the policy has every name and id.

**Fix.** The ids file takes the names that it lacks from the policy. If the two disagree about a node that asks for no id, nothing is written.

**Tests.** `the_policy_alone_keeps_the_nodes_ids` and `an_ids_file_that_is_older_than_the_policy_renumbers_no_node`, which failed before. The tester's script passes.

**Cost.** None is known. The id of a node that left before the loss can still go to a new one, as nothing records it.
