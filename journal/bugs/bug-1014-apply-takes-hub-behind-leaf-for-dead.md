# `neap apply` took a hub behind a leaf for dead

**Found by** the tester of the operator's tools, a Claude model that had not written the code, on real daemons. 0.4.0 does the same.

**How it showed.** Two hubs were joined only by a leaf. On one, `apply` dropped the other's live network without `--force`, and 3,765 of the leaf's packets left in the clear.

**Cause.** Only this node's routes told who was alive.

**Fix.** A silent node also counts as running if a live one has a tunnel to it.

**Test.** `nor_is_one_that_only_a_node_without_transit_reaches`, which failed before.

**Cost.** None.
