# Changes of tenants cut live traffic off without `--force`

**Found by** the independent check `policy` of 0.4.0, by a model that had not written the code.

**How it showed.** A VNI was moved, or a prefix left a `may_reach` beside a default route or behind an exit. `neap apply` exited with 0.

**Cause.** The check had its own copy of the tenants' rules, which knew neither VNIs nor exits.

**Fix.** It now asks the rules that forward packets, about one address from each stretch between the edges of all prefixes. A VNI that leaves its tenant needs `--force`. For a VNI that had no owner the nodes are asked for their flows, by a new errand. Two leads of the same check are mended too: moving a network from `announce_via_default` to `announce`, and allowing a prefix that diverts traffic.

**Test.** `policies::harm`.

**Cost.** Nodes of 0.4.0 do not answer that errand, so beside them a new VNI needs `--force`.
