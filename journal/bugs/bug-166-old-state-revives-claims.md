# Bug 166: after a power cut, a node refused for ten minutes an address that had long moved

**Found** by a second tester of the operator's tools, a Claude model that had not written the code, on real daemons. The fix of bug 26 had caused it.

**How it showed.** A node was killed, and started again over ten minutes later. An address that had moved meanwhile was refused for 600 s.

**Cause.** A running daemon stored no time for the nodes that it could reach, and the next took that for "just now".

**Fix.** It stores the time, rounded down to a minute. The first version rounded it up, and the tester's script still saw the address refused for 15 s past the ten minutes. The file's own time was rejected: a copy changes it, and a quiet daemon would not renew it.

**Test.** `the_state_of_a_running_daemon_says_when_each_node_was_reachable_and_has_a_new_network_at_once`. Before the fix it failed on its other half, bug 167, so this half was seen to fail only by the tester's script.

**Cost.** The state is written once a minute, even by an idle daemon. After a kill a claim can end after nine minutes.
