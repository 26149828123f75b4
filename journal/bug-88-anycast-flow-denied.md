# `why`, `flows` and `history` followed the wrong node for a running anycast connection

**Found by** the check of answers and input at 0d14617, by a model that had not written the code.

**How it showed.** After a drain of its node, a running flow was "no such flow", and the history missed the overload on its way.

**Cause.** Each command turned the address into the node that new connections get.

**Fix.** Flows are matched by their address, whatever their node. `why` traces the node of the heaviest flow that matches. The history also follows each node that served the address earlier and still announces it.

**Test.** `a_connection_that_stays_with_a_drained_node_is_found_and_followed`, on real daemons. It failed when the flow was not listed.

**Cost.** The history does not know when an earlier node's last connection ended, so it may list a trouble on a way that none took any more.

**Still open.** The tester of these fixes, a Claude model, found that once an earlier node has given up the address, the history neither follows it nor names a gap.
