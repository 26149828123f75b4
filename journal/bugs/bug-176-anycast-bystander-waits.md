# 176. A restart of one anycast node delayed the connections of another

Fixed. A regression from the fixes of bugs 50 and 134. Found by the test of the day's fixes to restarts, by a Claude model that had not written the code.

**How it showed.** When one node was back after 2.5 s, a connection to the same address on another node went from 25 ms to 1.2 s.

**Cause.** Waiting packets had one line for each pair of addresses, so the other node's packets queued behind those that had waited.

**Fix.** A line is for one destination node, at a relay and for an anycast address at the ingress. A daemon that has just started may not know the node yet. While it has a line of such packets, later ones join that, so that none is overtaken.

**Cost.** None that was seen.

**Test.** `a_restart_of_one_anycast_node_delays_no_connection_to_another`, which failed before. It covers the ingress, and not a relay.
