# Bug 223: a restarted node dropped its packets for one that had stopped meanwhile

**Found** by a tester that checked a record of clients' packets, a Claude model that had not written the code, on real daemons. 0d14617 does it too.

**How it showed.** Two slow restarts overlapped, and the first node lost 2.85 s of its packets for the second.

**Cause.** Packets waited 4 s only for a node that was known to be restarting, and a daemon that is down hears no such news.

**Fix.** Until 4 s after a restart, the host's packets wait for any node.

**Test.** `a_new_daemons_packets_outwait_the_restart_of_a_node_that_could_not_announce_it`. The tester's script passes.

**Cost.** In that time, packets for nodes that are really gone take up more of the 8 MiB.
