# Bug 1115: a stranger behind an aggregate could forge ICMP errors about other sites

**Found by** reading the fix of [bug 1107](bug-1107-too-big-by-a-wider-gateway.md), by a Claude model that had not written it. 0.4.0 passes such errors from anywhere.

**How it showed.** A hub announced a /16. A machine in no tenant behind it sent a tenant "too big" about a flow to another site's /24, or to another node.

**Cause.** That fix took every node with a wider network for a backup gateway.

**Fix.** A true backup's answers are accepted only where `accept_sources` lists their network. So the receiver refuses such an error unless it would accept an answer from that node. It cannot judge an error with a node's address as its source, so the ingress gives its own no credit for a wider network.

**What we dropped on paper.** Asking the ingress's own `accept_sources` is simpler, but a backup needs none, and bug 1107 would return.

**Tests.** `a_stranger_behind_an_aggregate_sends_no_errors_about_other_sites` failed before. `errors_arrive_by_a_wider_network_wherever_answers_would` keeps the other side.

**Cost.** With tenants, one more look at each delivered packet's protocol. A receiver that has no tenants, or runs 0.4.0, does not check.

**The tester of this fix,** a Claude model, showed on real daemons that it refused a true router whose address is announced singly. The ingress had withheld its credit from every such address. `so_do_those_of_a_router_whose_address_is_announced` failed before.

**Left.** The receiver takes a stranger with such an address for a node, and does not know an aggregate that it refuses. The two tests after that one are expected to fail.
