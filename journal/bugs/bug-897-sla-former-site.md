# `neap sla` left out a node's figures from before it changed its site

**Found by** the independent check `operator` of 0c5338a0, by a model that had not written the code.

**How it showed.** It gave 0 lost packets for 115.

**Cause.** Records are by site, and a question was put to today's site alone.

**Fix.** The state keeps the name, site and networks that each far node's traffic has counted under, for 36 days. A question gets all such sites of its span. Dead nodes are found from the state too, also for `neap history`. Naming the nodes in each minute's record would need no state, but could take a third of its 32 KiB.

**Test.** `a_node_keeps_its_figures_when_its_site_name_or_network_changes` in `node/tests/node/sla/unseen.rs`, which failed before.

**Cost.** The state file has two more keys. A move that 0.4.0 saw is not known.
