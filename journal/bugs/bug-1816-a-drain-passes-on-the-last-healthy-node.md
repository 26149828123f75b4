# Bug 1816: a drain passed on the last node of a prefix from `announce_table`

**Found by** a Claude model's check of the clients and connectors of 0.5.0, on real daemons.

**How it showed.** A health check had withdrawn an anycast address from one of two nodes. A drain of the other exited with 0, and every call failed after the stop.

**Cause.** A prefix that leaves a table is withdrawn, and not suspended, so it passed for the drained node's own.

**Fix.** Each node notes in its state which of its prefixes a node with a table has announced at the same time. That node counts as a lost standby for those, and for a prefix that its `may_announce` names exactly, which covers a service that was never healthy. Prefixes that have lost their standby now come first in the list of 300 that the check reads, and a daemon that does not give the list fails the check.

**What lost.** These were weighed, and not built. The guards of withdrawn prefixes would need no new state, but a range leaves none, and they also hold each address that a container has taken to another host. Counting all that lies inside `may_announce` would refuse every drain of a container host.

**Test.** `a_drain_is_refused_for_a_prefix_that_has_left_the_other_nodes_table`, and `so_it_is_for_one_that_the_other_table_never_had_if_may_announce_names_it`.

**Cost.** The state has a new field, `shared`. A prefix that was taken out of the standby's table on purpose needs `--force`, as nothing tells that from a failure.
