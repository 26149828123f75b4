# Bug 168: an outdated ids file could still renumber a node in silence

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. It is what was left of bug 46.

**How it showed.** A renumbering had been taken back, and the ids file was from between the two. The node got the other id again, and its address with it.

**Cause.** A configuration passed if its id was one that the node had ever had, even when the inventory asked for no change.

**Fix.** A node's id in `--out` changes only if the inventory asks for the new one. The tester also noted that an ids file that was a symbolic link was replaced by a plain file, which leaves the shared copy outdated. The link is now followed.

**Tests.** `an_ids_file_from_before_a_renumbering_was_taken_back_renumbers_no_node` and `an_ids_file_that_is_a_link_stays_one`. Both failed before.

**Cost.** A second `--out` that missed a renumbering is refused until the inventory names the id, or the file is removed.
