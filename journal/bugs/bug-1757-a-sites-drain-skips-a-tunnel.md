# Bug 1757: `neap drain SITE` skipped a tunnel that was down

**Found by** a Claude model's check of the operator's tools of 0.5.0.

**How it showed.** One of a site's two nodes was down, and the draining node had restarted since. The command exited with 0, and the tunnel to that node later took the traffic.

**Cause.** A neighbour's site came only from its record, which a new run lacks until it has heard that node.

**Fix.** The directory says where each tunnel leads, and in which site that node is. Without a directory, a tunnel whose site is not known makes the drain unknown, and is named. A drain by a node's name also covers its tunnels that have never been up.

**Test.** `a_sites_drain_covers_the_tunnels_to_nodes_that_this_run_has_never_heard` and `a_sites_drain_is_unknown_while_a_tunnel_may_lead_there_and_no_directory_says`.

**Cost.** Without a directory, a site's drain needs `--force` while any tunnel has been down since the start.
