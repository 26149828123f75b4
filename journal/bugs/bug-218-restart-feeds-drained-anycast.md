# Bug 218: a sender's restart sent new anycast connections to a drained node

**Found** by the third tester of the record against the promises, a Claude model that had not written the code, on real daemons. For UDP our own fixes caused it, as 0d14617 passes.

**How it showed.** About 14 flows at each restart went to the near, drained node and stayed there.

**Cause.** A new daemon took the first announcer that it heard of. A drained node serves when no other is reachable, and the other was only not heard of yet.

**Fix.** While all the undrained announcers are still unheard, and the last run could reach one of them, the prefix's packets wait, for 4 s at most. Waiting for the last run's choice instead would fail if that node had been drained meanwhile.

**Test.** `a_new_daemon_takes_no_drained_node_while_another_may_yet_be_heard_of`, which failed before. The tester's script passes.

**Cost.** If the last undrained node dies during the sender's restart, the drained one gets the traffic after 4 s.
