# Bug 909: a drained anycast node kept a busy resolver's new queries

**Found by** the check of the core and the record at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A client asked 1,000 times a second from random ports. Over 95% of its new queries still went to the drained node after 400 s, and `neap drain --connections` failed.

**Cause.** A datagram from a remembered port counted as the old flow and renewed it. Such a client uses every port again well within the five minutes.

**Fix.** Each UDP flow has points for sending steadily. If one client has over 1,024 flows without them to one service, those that have been silent for 2 s are over. With fewer, so few queries meet a remembered port that they die out by themselves.

The first fix knew only port 53, and there it shortened every client's flows, sessions too. Its first version had no effect, as the table of flows then vouched for the same port for 10 s.

**Left.** No packet says that its socket is new. So a thousand sessions behind one address that each send single packets look just like queries, and may change their node.

**Tests.** `a_busy_resolver_that_uses_its_ports_again_…` and `queries_to_another_port_than_dns_leave_a_drained_node` failed before. `sessions_of_single_packets_keep_their_node_however_many_one_client_has` is expected to fail.

**Cost.** Those sessions, which 0.4.0 kept.
