# A reload that removed a peer could abort the daemon

**Found by** the check of the routing core at 0d14617, by a model that had not written the code.

**How it showed.** The daemon was stalled for 0.45 s while a reload waited. It then panicked with "the link exists", and all its traffic stopped.

**Cause.** The neighbour had said that it no longer heard us, which queues an event about the link. The reload removed the link in the same turn, and only then were
the events taken. The log looked the link up.

**Fix.** `set_peers` takes all events before it removes a link. What the removal itself reports names no link that is then looked up in the router.
The other callers of `link_view` get their links from the list of present peers or from the table.

**Test.** `a_reload_may_remove_a_peer_whose_tunnel_changed_in_the_same_turn`, on real daemons. It failed with the same panic.

**Cost.** None.
