# Bug 1110: a strict filter dropped callers whom DNAT leads into the overlay

**Found by** the tester of clients and connectors, a Claude model, on real daemons. 0.4.0 has it too.

**How it showed.** An exit's client with `rp_filter` 1 answered no outside caller on a port that it translates to another node.

**Cause.** Only a mark gets a caller past that filter, and such a caller was never marked.

**Fix.** The mark was withheld as it leads past the exit. But another node's address stays in the overlay with it, so nftables now asks the kernel, and keeps the mark in that case. Loosening the filter on every host that translates was dropped on paper, as it would outlast a flush of the firewall.

**Test.** `a_port_that_leads_into_the_overlay_answers_behind_a_strict_filter` was an expected failure.

**Cost.** One more lookup for such a caller's packets.

**Left.** A target behind the exit would leak with the mark, so `so_does_one_that_leads_through_the_exit` is expected to fail.
