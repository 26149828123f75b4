# Bug 1121: a first policy cut a live LAN off without `--force`

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 has it too.

**How it showed.** The inventory misspelt a gateway's LAN, and had a `may_announce` around it. The reload kept the LAN, and `neap apply` objected to nothing. The gateway then withdrew it, and its traffic left by the default route.

**Cause.** A network that a policy allows counted as kept, unless the former policy had given it. But one that has left a node's file is announced only until the first policy comes.

**Fix.** A node with a prefix that the first policy does not list is asked which networks it has in that way. They count as given by a former policy. Objecting to every unlisted prefix would have needed no question, but `--force` in each fleet that has an `announce_table`.

My first answer was a bare list, and one of a single network was read as a refusal.

**Test.** `a_first_policy_that_lacks_a_network_which_has_left_a_nodes_file_must_be_meant`, which failed before. The tester's script passes.

**Cost.** A new errand. A node of 0.4.0 refuses it, so the fault stays for such a gateway, for one that does not answer, and if the policy is applied on a node of 0.4.0. `so_it_must_if_that_node_cannot_be_asked` is expected to fail.
