# Bug 1110: a strict filter drops callers whom DNAT leads into the overlay (open)

**Found by** the tester of clients and connectors, a Claude model, on real daemons. 0.4.0 has it too.

**How it showed.** An exit's client with `rp_filter` 1 answered no outside caller on a port that it translates to another node.

**Cause.** Only a mark gets a caller past that filter, and such a caller is never marked.

**No fix is built.** Loosening the filter on a host that translates, as beside rules for marks, is untried.

**Test.** `a_port_that_leads_into_the_overlay_answers_behind_a_strict_filter` is expected to fail.
