# Bug 137: an outdated `state-ID.json` hid the node's own `state.json`

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 44 had caused it.

**How it showed.** A node had once started beside another id's file. Its backup was then put back as `state.json`, or it was drained under 0d14617 and upgraded again. It started undrained, and said nothing.

**Cause.** The file with the id in its name won whenever it existed.

**Fix.** That file is only begun while `state.json` is another node's, so a `state.json` with our id has come later. It wins, and the other is set aside, so that it cannot return.

**Test.** `a_nodes_own_state_json_comes_before_the_file_that_it_once_used_beside_anothers`, which failed before.

**Cost.** None. 0d14617 never reads `state-ID.json`, so going back to it needs the file to be renamed. The changelog says so.
