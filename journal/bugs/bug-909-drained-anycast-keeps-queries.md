# Bug 909: a drained anycast node kept a busy resolver's new queries

**Found by** the check of the core and the record at 0c5338a0, by a Claude model that had not written the code.

**How it showed.** A client asked 1,000 times a second from random ports. Over 95% of its new queries still went to the drained node after 400 s, and `neap drain --connections` failed.

**Cause.** A datagram from a remembered port counted as the old flow and renewed it. Such a client uses every port again well within the five minutes.

**Fix.** Each UDP flow has points for sending steadily. If one client has over 1,024 flows without them to one service, those that have been silent for 2 s are over. With fewer, so few queries meet a remembered port that they die out by themselves.

The first fix knew only port 53, and there it shortened every client's flows, sessions too. Its first version had no effect, as the table of flows then vouched for the same port for 10 s.

**A third fix.** The second took any 1,024 sparse sessions behind one address for queries, though 0.4.0 kept them. One flow cannot be told from a query, but a crowd can: random ports recur in proportion to the share of all ports that is remembered, and sessions either not yet or nearly always. So the rule now needs that pattern, except for DNS and NTP, which have no sessions.
A crowd passes through that pattern as its first keepalives come. The verdict is therefore made anew each second, and such flows are not forgotten early.

**Tests.** `a_busy_resolver_that_uses_its_ports_again_…`, `queries_to_another_port_than_dns_leave_a_drained_node`, `queries_from_random_ports_leave_a_drained_node_whatever_their_service` and `thousands_of_sessions_of_single_packets_from_one_client_keep_their_node`.

**Left.** Over 14,000 sparse sessions from one address fill a host's range of ports, and look just like queries: `so_do_as_many_as_a_host_has_ports` is expected to fail. A drain in the second in which a new crowd sends its first keepalives moves those.

**Cost.** Queries to other services than DNS and NTP take room in the table for five minutes, as in 0.4.0. They give way first when it is full.

**Few ports.** Two testers, both Claude models, found that queries stay if they come from a resolver's pool or a NAT's block of a few thousand ports. Those recur just as sessions' ports do, and a session's node ranks higher, as 0.4.0 promised it. `queries_from_a_small_block_of_ports_leave_a_drained_node` is expected to fail. A DNS query is now known by its header, and is always new: `each_dns_query_goes_to_the_best_node_even_from_one_port`.
