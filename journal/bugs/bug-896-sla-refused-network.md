# `neap sla` called a time complete in which a network was refused

**Found by** the independent check `operator` of 0c5338a0, by a model that had not written the code.

**How it showed.** A slip in `announce`, `may_announce` or a tenant lost 50%, told as 0.2% or less.

**Cause.** Only suspended prefixes were followed, and only for flows of the last 10 s. What the ingress's tenants refused was in no block.

**Fix.** The node keeps each far node's prefixes that had traffic in the last day, and asks only whether they are served, whatever the reason. What its tenants refuse counts as lost. Traffic that first shows as a long outage ends marks that outage afterwards. A flow of any steady rhythm now has gaps: three lost packets 5 s apart had made none.

**Test.** `a_network_that_a_slip_refuses_…`, `a_network_that_is_seldom_used_…`, `a_flow_that_begins_while_…` and `a_sparse_flows_outage_is_a_gap` in `node/tests/node/sla/unseen.rs`. Each failed before.

**Cost.** The control thread reads the flow table every 7.5 s. A tenant's forbidden packets raised its class's loss, which became [bug 1057](bug-1057-forbidden-flows-count-as-lost.md). A network that is retired while in use counts as a lost destination for an hour.
