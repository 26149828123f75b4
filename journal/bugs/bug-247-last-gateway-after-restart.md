# Bug 247: the last node of a prefix drained once it had forgotten its lost fellow

**Found** by the fourth tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is a hole in the fix of bug 226.

**How it showed.** Ten minutes after the standby had died, or after the survivor's restart, its drain succeeded, and its stop cut the network off.

**Cause.** A prefix counted as shared only while the router had the other node's record.

**Fix.** The state's list of nodes counts too, which lasts until `neap forget`. For an exit that is its clients' list, as in bug 248.

**Test.** `the_last_node_of_an_address_remembers_a_long_lost_fellow_over_a_restart_until_that_is_forgotten`.

**Cost.** A fellow that was retired without `neap forget` makes the drain need `--force`. A gateway without `state_dir` still forgets in a restart.

**A mistake on the way.** The first fix held only for ten minutes, as the tester of the fix, a Claude model, showed. After that the state kept only a lost node's guarded prefixes, and one that this node serves has no guard. It now keeps those too, and the test ages the fellow in the file.
