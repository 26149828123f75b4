# Bug 909: a drained anycast node kept a busy resolver's new queries

**Found by** the check of the core and the record at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A client asked 1,000 times a second from random ports. Over 95% of its new queries still went to the drained node after 400 s, and `neap drain --connections` failed.

**Cause.** A datagram from a remembered port counted as the old flow and renewed it. Such a client uses every port again well within the five minutes.

**Fix.** While more than 256 flows to UDP port 53 are remembered, those that have been silent for 2 s are forgotten. With fewer, under one query in a hundred meets a remembered port, and they die out by themselves. My first version had no effect, as the table of flows then vouched for the same port for 10 s.

Forgetting every flow of one datagram would need no port number. But the sender cannot tell such a flow from a session that has only just begun, and those are promised five minutes.

**Still open.** A client that reuses its ports as quickly for queries to another UDP port is kept in the same way.

**Tests.** `a_busy_resolver_that_uses_its_ports_again_leaves_a_drained_node_while_sessions_stay`, which failed before. `queries_to_another_port_than_dns_leave_a_drained_node` is expected to fail.

**Cost.** Beside a busy resolver, a session on UDP port 53 that pauses for over a second may change its node.
