# `why`, `flows` and `history` followed the wrong node for a running anycast connection

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** After a drain of its node, a running flow was "no such flow", and the history missed the overload on its way.

**Cause.** Each command turned the address into the node that new connections get.

**Fix.** Flows are matched by their address, whatever their node. `why` traces the node of the heaviest flow that matches. The history also follows each node that served the address earlier and still announced it at the time.

**Test.** `a_connection_that_stays_with_a_drained_node_is_found_and_followed`, on real daemons. It failed when the flow was not listed.

**Cost.** The history does not know when an earlier node's last connection ended, so it may list a trouble on a way that none took any more.

**A second fix.** The tester of these fixes, a Claude model, found that once an earlier node had given up the address, the history neither followed it nor named a gap. Today's announcers stood in for those of the time. The asker now notes until when each node kept its connections. `a_node_that_has_since_given_up_the_address_is_followed_for_the_time_that_it_kept_connections` failed before.
