# Bug 243: a sender's restart began the wait for a dead anycast node or exit again

**Found** as an earlier lead, and shown on real daemons by the fixer, a Claude model.

**How it showed.** A UDP flow's anycast node was killed, and its sender restarted 4.8 s later. The flow was dark for 10.6 s, and for 11.9 s if the sender was down for 2 s. With an exit it was 10.3 s. Without the restart it was about 5 s.

**Cause.** A new daemon gave each node the whole wait, though the last one had nearly used it up.

**Fix.** For a node that the state has as lost, the wait ends 5 s after that loss, to within a second or two. It lasts 2 s at least, so that a node that has come back meanwhile is heard of. The loss of a node that shares a prefix is now saved at once, for the sake of a kill.
A first version went by the time when the node counted as unreachable. For a drained node that is 4 s later, and the case still measured 9.9 s.

**Test.** `a_restart_of_the_ingress_does_not_begin_the_wait_for_a_lost_node_again` and `a_new_daemon_does_not_begin_the_wait_for_a_lost_exit_again`, in virtual time. They use the new call, so only the script was seen to fail before. It now measures 7 to 9 s in the same cases. No test of real daemons checks that the daemon makes that call, as it would need a limit on time.

**Cost.** One more write of the state when such a node goes or returns. A sender that is itself down for 3 s just then can still be dark for about 10 s. The state has one more field.
